"""Writes journal/README.md, which lists the title of every entry."""

import re
from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).parent.parent / "journal"
INTRODUCTION = """\
# Journal

`decisions/` has one file for each design decision, with every option that was tried and its numbers.
`bugs/` has one file for each bug or kind of bug, by area. An entry describes the code of its time, and
[the manual](../README.md#documentation) describes today's. `scripts/index_journal.py` writes this page.
"""


def get_sort_key(path: Path) -> list[str]:
    """Order `k9` before `k10`."""
    return [part.zfill(6) if part.isdigit() else part for part in re.split(r"(\d+)", path.name)]


def format_section(directory: Path) -> str:
    lines = [f"\n## {directory.relative_to(JOURNAL_DIRECTORY)}\n"]
    for path in sorted(directory.glob("*.md"), key=get_sort_key):
        title = path.read_text().partition("\n")[0].lstrip("# ")
        lines.append(f"- [{title}]({path.relative_to(JOURNAL_DIRECTORY)})")
    return "\n".join(lines) + "\n"


def write_index() -> None:
    bugs_directory = JOURNAL_DIRECTORY / "bugs"
    areas = sorted(path for path in bugs_directory.iterdir() if path.is_dir())
    sections = map(format_section, [JOURNAL_DIRECTORY / "decisions", bugs_directory, *areas])
    (JOURNAL_DIRECTORY / "README.md").write_text(INTRODUCTION + "".join(sections))


if __name__ == "__main__":
    write_index()
