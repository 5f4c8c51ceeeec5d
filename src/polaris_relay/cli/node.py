"""`polaris node`: runs one node in the foreground."""

import enum
from typing import Annotated

import typer

from polaris_relay.cli.options import ConfigOption, create_app
from polaris_relay.config.file import load_config

app = create_app()


class LogLevel(enum.StrEnum):
    DEBUG = "debug"
    INFO = "info"
    WARNING = "warning"


@app.command()
def start_node(
    name: Annotated[str, typer.Argument(help="A node of the configuration, such as main-relay-0.")],
    config_path: ConfigOption,
    log_level: Annotated[
        LogLevel, typer.Option(envvar="POLARIS_LOG_LEVEL", case_sensitive=False)
    ] = LogLevel.INFO,
) -> None:
    """Run one relay, ledger or gateway until SIGINT or SIGTERM. Logs are JSON lines on stderr."""
    config = load_config(config_path)
    from polaris_relay.node.main import run_node  # Imported here so that other commands start faster.

    run_node(config, name, log_level)
