"""`polaris dashboard`: serves the operator dashboard."""

import asyncio
import ssl
from pathlib import Path
from typing import Annotated

import typer
from yarl import URL

from polaris_relay.cli.options import ConfigOption, create_app
from polaris_relay.cli.signals import run_until_signal
from polaris_relay.config.file import ReloadingConfig, load_config
from polaris_relay.dashboard.collector import POLL_INTERVAL_S
from polaris_relay.dashboard.server import serve_dashboard
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.node.logs import handle_loop_exception

app = create_app()


@app.command()
def run_dashboard(
    config_path: ConfigOption,
    host: Annotated[str, typer.Option(help="Any address but loopback requires TLS.")] = "127.0.0.1",
    port: Annotated[int, typer.Option(min=0, max=65535, help="0 selects a free port.")] = 8300,
    certificate: Annotated[Path | None, typer.Option(help="PEM certificate chain for HTTPS.")] = None,
    key: Annotated[Path | None, typer.Option(help="PEM private key of --certificate.")] = None,
) -> None:
    """Serve the live dashboard until interrupted, and print its URL with the access token."""
    config_file = ReloadingConfig(load_config(config_path))
    tls_context = _create_tls_context(certificate, key) if certificate else None

    async def serve_forever() -> None:
        asyncio.get_running_loop().set_exception_handler(handle_loop_exception)
        bound_port, token = port, None
        while True:  # A changed configuration restarts the server under the same URL.
            async with serve_dashboard(
                config_file.config, host=host, port=bound_port, tls_context=tls_context, token=token
            ) as url:
                if token is None:
                    typer.echo(f"Dashboard: {url}")
                    bound_port, token = URL(url).port or port, URL(url).query["token"]
                while not config_file.reload_file():
                    await asyncio.sleep(POLL_INTERVAL_S)

    run_until_signal(serve_forever())


def _create_tls_context(certificate: Path, key: Path | None) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(certificate, key)
    except OSError as error:
        raise InvalidInputError(
            f"cannot load --certificate {certificate} with --key {key}: {error}"
        ) from error
    return context
