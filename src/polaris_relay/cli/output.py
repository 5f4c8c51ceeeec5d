"""Terminal output: tables, JSON and progress bars. Results go to stdout and progress to stderr."""

import contextlib
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence

import msgspec
import typer


def print_json(value: object) -> None:
    """Print `value`, which may hold msgspec structs, as one line of JSON with bytes in hexadecimal."""
    builtins = msgspec.to_builtins(value, builtin_types=(bytes,))
    typer.echo(msgspec.json.encode(_convert_bytes_to_hex(builtins)).decode())


def _convert_bytes_to_hex(value: object) -> object:
    if isinstance(value, dict):
        return {key: _convert_bytes_to_hex(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [_convert_bytes_to_hex(item) for item in value]
    return value.hex() if isinstance(value, bytes) else value


def format_cell(value: object) -> str:
    """Return `value` as text without control characters. None becomes "-"."""
    text = "-" if value is None else str(value)
    return text if text.isprintable() else repr(text)


def format_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> list[str]:
    """Return aligned columns, one line per row and never truncated."""
    lines = [list(headers), *([format_cell(value) for value in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    return ["  ".join(map(str.ljust, line, widths)).rstrip() for line in lines]


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    header, *body = format_table(headers, rows)
    typer.echo("\n".join([typer.style(header, bold=True), *body]))


def format_bytes(size_bytes: float) -> str:
    for unit, scale in (("PB", 1e15), ("TB", 1e12), ("GB", 1e9), ("MB", 1e6), ("kB", 1e3)):
        if size_bytes >= scale:
            return f"{size_bytes / scale:.1f} {unit}"
    return f"{size_bytes:.0f} B"


@contextlib.contextmanager
def show_progress(description: str) -> Iterator[Callable[[int, int], None]]:
    """Yield a callback (completed, total) that drives a progress bar if stderr is a terminal."""
    if not sys.stderr.isatty():
        yield lambda completed, total: None
        return

    from rich.console import Console
    from rich.progress import BarColumn, Progress, TaskProgressColumn, TextColumn, TimeElapsedColumn

    label = TextColumn("{task.description}", markup=False)
    columns = (label, BarColumn(), TaskProgressColumn(), TimeElapsedColumn())
    with Progress(*columns, console=Console(stderr=True), transient=True, redirect_stdout=False) as progress:
        task_id = progress.add_task(description, total=None)
        yield lambda completed, total: progress.update(task_id, completed=completed, total=total)
