"""The `polaris` command: dispatch to lazily imported command modules, and the error boundary.

Command NAME is the typer application `app` of module `polaris_relay.cli.NAME`. Only the selected module
is imported, so that no command imports another's dependencies.
"""

import importlib.util
import sys
from typing import Annotated

import typer

from polaris_relay import __version__
from polaris_relay.cli.options import create_app
from polaris_relay.model.errors import PolarisError, RetryableError, get_first_error

COMMAND_SUMMARIES = {
    "demo": "Run all sites locally and play link failures.",
    "sample": "Write synthetic FITS files to try the other commands with.",
    "ingest": "Submit an image, or watch a camera's output directory.",
    "abandon": "Give up the missing files of a partial image.",
    "reference": "Add, list and retire reference images.",
    "reprocess": "Publish the alerts of an image's failed or skipped detectors.",
    "withdraw": "Retract the alerts of an image.",
    "subscribe": "Stream alert batches from the gateways.",
    "fetch": "Download an image, an alert batch or an alert's cutouts.",
    "images": "List a night's images with the state of each batch.",
    "alerts": "Search the published alerts.",
    "lightcurve": "List or plot every exposure of one position.",
    "arrivals": "List each image once a site holds it, and optionally copy it.",
    "export": "Copy the alert stream to Kafka.",
    "status": "Show the cluster, or the chain of custody of one image.",
    "attest": "Release the images and searches that wait after a restart.",
    "verify": "Read every stored copy again and start repairs.",
    "report": "Summarize a night: images, latency, outages and copies.",
    "pipeline": "List and activate pipeline versions.",
    "token": "Issue, list and revoke subscriber tokens.",
    "dashboard": "Serve the operator dashboard.",
    "init": "Write configuration and certificates for real hosts.",
    "hosts": "Replace a host, or grow a site to three ledgers.",
    "node": "Run one node.",
    "doctor": "Check a host and its configuration.",
    "certificates": "Manage the cluster's certificates.",
    "cluster": "Run a local cluster and inject faults into it.",
    "scenario": "Run a fault scenario and check the promises.",
    "simulate": "Run seeded fault schedules on a virtual clock.",
}

RETRYABLE_EXIT_STATUS = 75
"""EX_TEMPFAIL of sysexits.h: the same command may succeed later."""


def _list_commands() -> list[str]:
    """Return the installed commands. The distribution polaris-relay-client has only the subscriber's."""
    return [name for name in COMMAND_SUMMARIES if importlib.util.find_spec(f"polaris_relay.cli.{name}")]


def _print_version(is_requested: bool) -> None:
    if is_requested:
        typer.echo(f"polaris {__version__}")
        raise typer.Exit


def _create_root_app() -> typer.Typer:
    """Return the application that handles `--help`, `--version` and unknown command names."""
    app = create_app()

    @app.callback()
    def parse_root_options(
        version: Annotated[
            bool, typer.Option("--version", callback=_print_version, help="Show the version and exit.")
        ] = False,
    ) -> None:
        """Polaris Relay: custody transfer of telescope images and exactly-once alert delivery."""

    for name in _list_commands():
        app.add_typer(typer.Typer(), name=name, help=COMMAND_SUMMARIES[name])
    return app


def _run_command(arguments: list[str]) -> None:
    if arguments and arguments[0] in _list_commands():
        module = importlib.import_module(f"polaris_relay.cli.{arguments[0]}")
        module.app(args=arguments[1:], prog_name=f"polaris {arguments[0]}")
    else:
        _create_root_app()(args=arguments, prog_name="polaris")


def main() -> None:
    """Run the command line. A PolarisError or OSError becomes one line on stderr, without a traceback."""
    try:
        _run_command(sys.argv[1:])
    except (PolarisError, OSError, ExceptionGroup) as raised:
        error = get_first_error(raised)
        if not isinstance(error, PolarisError | OSError):
            raise
        typer.echo(f"Error: {error}", err=True)
        sys.exit(RETRYABLE_EXIT_STATUS if isinstance(error, RetryableError) else 1)
