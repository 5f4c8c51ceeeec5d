"""The application factory and the options that commands share."""

import dataclasses
import functools
import inspect
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Annotated, Any

import typer

from polaris_relay.config.cluster import ClusterConfig

_CONFIG_OPTION = typer.Option(
    "--config", "-c", envvar="POLARIS_CONFIG", metavar="FILE", help="Cluster configuration file."
)

ConfigOption = Annotated[Path, _CONFIG_OPTION]
OptionalConfigOption = Annotated[Path | None, _CONFIG_OPTION]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON instead of text.")]
AllowPartialOption = Annotated[
    bool, typer.Option("--allow-partial", help="Accept an incomplete result, instead of exiting with 75.")
]


def create_app(help_text: str | None = None) -> typer.Typer:
    """Return a typer application. `help_text` makes it a group, even if it has only one subcommand.

    Help is plain text, because importing typer's rich formatter doubles the time of `polaris --help`.
    """
    app = typer.Typer(
        add_completion=False,
        no_args_is_help=True,
        pretty_exceptions_enable=False,
        rich_markup_mode=None,
        context_settings={"help_option_names": ["--help", "-h"]},
    )
    if help_text is not None:
        app.callback(help=help_text)(lambda: None)
    return app


def expand_option_groups(command: Callable[..., None]) -> Callable[..., None]:
    """Show typer the fields of each dataclass parameter as options, and pass `command` the dataclass."""
    groups = {}
    parameters: list[inspect.Parameter] = []
    for name, parameter in inspect.signature(command).parameters.items():
        if dataclasses.is_dataclass(parameter.annotation) and isinstance(parameter.annotation, type):
            groups[name] = parameter.annotation
            parameters += inspect.signature(parameter.annotation).parameters.values()
        else:
            parameters.append(parameter)

    def run_command(**values: Any) -> None:
        for name, group in groups.items():
            values[name] = group(*(values.pop(field.name) for field in dataclasses.fields(group)))
        command(**values)

    functools.update_wrapper(run_command, command)
    run_command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    run_command.__signature__ = inspect.Signature(  # type: ignore[attr-defined]
        [parameter.replace(kind=parameter.KEYWORD_ONLY) for parameter in parameters]
    )
    return run_command


def warn_of_unknown_programs(config: ClusterConfig, names: Iterable[str]) -> None:
    for name in sorted(set(names).difference(config.programs)):
        typer.echo(
            f"Warning: the configuration has no [programs.{name}], so that program is private", err=True
        )
