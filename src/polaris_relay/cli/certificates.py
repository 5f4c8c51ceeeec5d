"""`polaris certificates`: lists and rotates the cluster's certificates."""

from pathlib import Path
from typing import Annotated

import typer

from polaris_relay.cli.options import ConfigOption, JsonOption, create_app
from polaris_relay.cli.output import print_json, print_table
from polaris_relay.deployment import certificates
from polaris_relay.deployment.bundles import write_bundles
from polaris_relay.model.config import ClusterConfig
from polaris_relay.model.config_file import load_config
from polaris_relay.model.credentials import CA_NAME

app = create_app("List, issue and rotate certificates. A node loads its certificate when it starts.")


@app.command("list")
def list_certificates(config_path: ConfigOption, as_json: JsonOption = False) -> None:
    """Show the issuer and expiry of each certificate in the credentials directory."""
    config = load_config(config_path)
    rows = [
        {
            "name": name,
            "issuer": certificate.issuer.rfc4514_string().removeprefix("CN="),
            "expiry_date": certificate.not_valid_after_utc.date().isoformat(),
        }
        for name in (CA_NAME, *certificates.list_installed_names(config))
        for certificate in certificates.read_certificates(config, name)
    ]
    if as_json:
        print_json(rows)
    else:
        print_table(["Name", "Issuer", "Expires"], [list(row.values()) for row in rows])


@app.command("renew")
def renew_certificates(
    config_path: ConfigOption,
    names: Annotated[list[str] | None, typer.Argument(help="Nodes, admin, ingest or monitor.")] = None,
) -> None:
    """Issue new keys and certificates: for NAMES, or for every holder along with the operator's token."""
    config = load_config(config_path)
    certificates.issue_certificates(config, names or certificates.list_holder_names(config))
    if not names:
        certificates.issue_operator_token(config)
    _update_bundles(config, config_path, f"Renewed {', '.join(names or ['every certificate'])}.")


@app.command("add-ca")
def add_authority(config_path: ConfigOption) -> None:
    """Start rotating the authority: trust a new one beside the old. Continue with renew, then retire-ca."""
    config = load_config(config_path)
    certificates.add_authority(config)
    _update_bundles(
        config, config_path, "Added an authority. Give subscribers the new ca.pem before `renew`."
    )


@app.command("retire-ca")
def retire_authorities(config_path: ConfigOption) -> None:
    """Finish rotating the authority: stop trusting every certificate that an earlier one signed."""
    config = load_config(config_path)
    certificates.retire_authorities(config)
    _update_bundles(config, config_path, "Only the newest authority is trusted.")


def _update_bundles(config: ClusterConfig, config_path: Path, message: str) -> None:
    write_bundles(config, config_path.parent)
    typer.echo(
        f"{message}\nNext: install the bundles in {config_path.parent}/ and restart one node at a time."
    )
