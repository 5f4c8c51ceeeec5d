"""The options with which a command reaches the gateways: --config, or a URL, a token and a CA."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from polaris_relay.config.file import load_config
from polaris_relay.model.errors import InvalidInputError

if TYPE_CHECKING:
    from polaris_relay.client.subscriber import GatewayAccess

UrlsOption = Annotated[
    list[str] | None,
    typer.Option("--url", envvar="POLARIS_URL", metavar="URL", help="Gateway URL. May be repeated."),
]
TokenOption = Annotated[
    str | None,
    typer.Option(envvar="POLARIS_TOKEN", help="Default with --config: the credentials' subscriber.token."),
]
TokenFileOption = Annotated[Path | None, typer.Option(metavar="FILE", help="File that holds the token.")]
CaCertificateOption = Annotated[
    Path | None,
    typer.Option(envvar="POLARIS_CA_CERTIFICATE", metavar="FILE", help="Authority of the gateways (PEM)."),
]
FilterOption = Annotated[
    str | None, typer.Option("--filter", metavar="EXPR", help="SQL WHERE expression, such as 'snr > 10'.")
]
ExtrasOption = Annotated[
    str | None, typer.Option(metavar="NAME,...", help="The pipeline's extra fields to add, or '*' for all.")
]
StartOption = Annotated[
    str, typer.Option(metavar="earliest|latest|ISO", help="Where to start when there is no cursor.")
]


def resolve_gateway_access(
    config_path: Path | None,
    urls: list[str] | None,
    token: str | None,
    token_file: Path | None,
    ca_certificate: Path | None,
) -> "GatewayAccess":
    """Combine the options. Explicit values take precedence over those from `config_path`."""
    # Deferred, because aiohttp and numpy would delay `--help` and the download of an image.
    from polaris_relay.client.subscriber import GatewayAccess, get_gateway_access, read_token_file

    if token_file is not None:
        token = read_token_file(token_file)
    if config_path is not None:
        defaults = get_gateway_access(load_config(config_path), token)
        return GatewayAccess(urls or defaults.urls, defaults.token, ca_certificate or defaults.ca_certificate)
    if not urls or token is None:
        raise InvalidInputError("expected --config, or --url with --token-file, --token or POLARIS_TOKEN")
    return GatewayAccess(urls, token, ca_certificate)
