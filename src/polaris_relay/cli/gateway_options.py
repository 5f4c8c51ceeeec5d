"""The options with which a command reaches the gateways: --config, or a URL, a token and a CA."""

from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from polaris_relay.cli.options import OptionalConfigOption
from polaris_relay.config.file import load_config
from polaris_relay.model.errors import InvalidInputError

if TYPE_CHECKING:
    from polaris_relay.client.subscriber import GatewayAccess

StartOption = Annotated[
    str, typer.Option(metavar="earliest|latest|ISO", help="Where to start when there is no cursor.")
]


@dataclass
class GatewayOptions:
    config_path: OptionalConfigOption = None
    urls: Annotated[
        list[str] | None,
        typer.Option("--url", envvar="POLARIS_URL", metavar="URL", help="Gateway URL. May be repeated."),
    ] = None
    token: Annotated[
        str | None,
        typer.Option(
            envvar="POLARIS_TOKEN", help="Default with --config: the credentials' subscriber.token."
        ),
    ] = None
    token_file: Annotated[Path | None, typer.Option(metavar="FILE", help="File that holds the token.")] = None
    ca_certificate: Annotated[
        Path | None,
        typer.Option(
            envvar="POLARIS_CA_CERTIFICATE", metavar="FILE", help="Authority of the gateways (PEM)."
        ),
    ] = None

    def resolve_access(self, *, is_operator: bool = False) -> "GatewayAccess":
        """Combine the options. Explicit values take precedence over those from `config_path`.

        `is_operator` prefers the token that has every program. A command that forwards alerts must not.
        """
        # Deferred, because aiohttp and numpy would delay `--help` and the download of an image.
        from polaris_relay.client.operations.operator_access import get_operator_access
        from polaris_relay.client.subscriber import GatewayAccess, get_gateway_access, read_token_file

        token = self.token if self.token_file is None else read_token_file(self.token_file)
        if self.config_path is not None:
            get_access = get_operator_access if is_operator else get_gateway_access
            urls, token, ca_certificate = get_access(load_config(self.config_path), token)
            return GatewayAccess(self.urls or urls, token, self.ca_certificate or ca_certificate)
        if not self.urls or token is None:
            raise InvalidInputError("expected --config, or --url with --token-file, --token or POLARIS_TOKEN")
        return GatewayAccess(self.urls, token, self.ca_certificate)
