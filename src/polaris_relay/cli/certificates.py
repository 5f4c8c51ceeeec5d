"""`polaris certificates`: lists and rotates the cluster's certificates."""

from typing import Annotated

import typer

from polaris_relay.cli.options import ConfigOption, JsonOption, create_app
from polaris_relay.cli.output import print_json, print_table
from polaris_relay.cli.token import ProgramsOption, parse_programs, publish_revocation, update_bundles
from polaris_relay.config.cluster import CA_NAME
from polaris_relay.config.file import load_config
from polaris_relay.deployment import certificates
from polaris_relay.deployment.bundles import write_bundles
from polaris_relay.security.credentials import READER_PREFIX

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
        certificates.issue_bundled_tokens(config)
    update_bundles(config, config_path, f"Renewed {', '.join(names or ['every certificate'])}.")


@app.command("add-ca")
def add_authority(config_path: ConfigOption) -> None:
    """Start rotating the authority: trust a new one beside the old. Continue with renew, then retire-ca."""
    config = load_config(config_path)
    certificates.add_authority(config)
    update_bundles(config, config_path, "Added an authority. Give subscribers the new ca.pem before `renew`.")


@app.command("retire-ca")
def retire_authorities(config_path: ConfigOption) -> None:
    """Finish rotating the authority: stop trusting every certificate that an earlier one signed."""
    config = load_config(config_path)
    certificates.retire_authorities(config)
    update_bundles(config, config_path, "Only the newest authority is trusted.")


@app.command("add-reader")
def add_reader(
    name: Annotated[str, typer.Argument(help="Who the reader is.")],
    config_path: ConfigOption,
    programs: ProgramsOption = None,
) -> None:
    """Write a bundle with which one person downloads images and subscribes. It is valid at once."""
    config = load_config(config_path)
    certificates.add_reader(
        config, name, lambda: write_bundles(config, config_path.parent), parse_programs(config, programs)
    )
    typer.echo(f"Give {config_path.parent / 'clients' / READER_PREFIX / name}/ to the reader.")


@app.command("revoke-reader")
def revoke_reader(
    name: Annotated[str, typer.Argument(help="A reader, or `reader` for the shared certificate.")],
    config_path: ConfigOption,
) -> None:
    """Refuse a reader's certificate and token from now on. No node needs a restart."""
    config = load_config(config_path)
    revocation = certificates.revoke_reader(config, name)
    write_bundles(config, config_path.parent)
    publish_revocation(config, revocation)
