"""The application factory and the options that commands share."""

from pathlib import Path
from typing import Annotated

import typer

_CONFIG_OPTION = typer.Option(
    "--config", "-c", envvar="POLARIS_CONFIG", metavar="FILE", help="Cluster configuration file."
)

ConfigOption = Annotated[Path, _CONFIG_OPTION]
OptionalConfigOption = Annotated[Path | None, _CONFIG_OPTION]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON instead of text.")]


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
