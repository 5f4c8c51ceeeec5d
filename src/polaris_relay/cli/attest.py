"""`polaris attest`."""

import asyncio
from typing import Annotated

import typer

from polaris_relay.cli.operator_session import run_operator_query
from polaris_relay.cli.options import ConfigOption, JsonOption, create_app
from polaris_relay.cli.output import print_json
from polaris_relay.client.connections import Request
from polaris_relay.client.operator import AsyncOperatorClient, select_replies
from polaris_relay.config.cluster import SiteRole
from polaris_relay.config.file import load_config
from polaris_relay.model.attestation import ATTESTATION_PATH, NEW_IDS_PATH, AttestationReply
from polaris_relay.model.errors import ConflictError, PolarisError, RetryableError

app = create_app()

_STATEMENT = "no host of the site was restored from a snapshot or a backup, and no ledger's disk was emptied"
_NEW_IDS_STATEMENT = (
    "no image ID that an earlier run of the summit knew is submitted again, "
    "except with its camera's journal or with --resubmit"
)


async def _send_attestation(
    client: AsyncOperatorClient, ledger: str, path: str
) -> AttestationReply | PolarisError:
    try:
        return await client.connections.request_json(ledger, Request("POST", path), AttestationReply)
    except PolarisError as error:
        return error


def _describe_result(result: AttestationReply | PolarisError) -> str:
    if isinstance(result, PolarisError):
        return f"not attested: {result}"
    if result.awaited_sites:
        sites = " and ".join(result.awaited_sites)
        return (
            f"not attested: its record of votes is new, so it must read the votes of {sites}; "
            "at the summit, --new-ids releases new images"
        )
    return "attested until it restarts"


@app.command()
def attest_disks(
    config_path: ConfigOption,
    is_confirmed: Annotated[bool, typer.Option("--yes", help=f"State that {_STATEMENT}.")] = False,
    site: Annotated[str | None, typer.Option(help="The restarted site. Default: the summit.")] = None,
    are_ids_new: Annotated[
        bool, typer.Option("--new-ids", help=f"For a new summit, state instead that {_NEW_IDS_STATEMENT}.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Release the images and searches that wait because a site has restarted while another is absent.

    The statement must hold since the site last had contact with the absent one. If it is false, a search can
    lack a batch, and for the summit an image can get two batches.
    """
    if not is_confirmed:
        statement = f"{_STATEMENT} since its last contact with the absent site"
        raise typer.BadParameter(
            f"it states that {_NEW_IDS_STATEMENT if are_ids_new else statement}, and a "
            "false statement can give an image two batches or hide a batch from searches",
            param_hint="--yes is required",
        )
    config = load_config(config_path)
    voting_sites = [config.get_site(SiteRole.SOURCE), *config.processing_sites]
    if (site := site or voting_sites[0]) not in voting_sites:
        raise typer.BadParameter(f"expected one of {', '.join(voting_sites)}", param_hint="--site")
    if are_ids_new and site != voting_sites[0]:
        raise typer.BadParameter(f"it applies only to {voting_sites[0]}", param_hint="--new-ids")
    ledgers, path = config.list_ledgers(site), NEW_IDS_PATH if are_ids_new else ATTESTATION_PATH

    async def send_attestations(client: AsyncOperatorClient) -> list[AttestationReply | PolarisError]:
        return await asyncio.gather(*(_send_attestation(client, ledger, path) for ledger in ledgers))

    results = dict(zip(ledgers, run_operator_query(config, send_attestations), strict=True))
    replies = select_replies(results)
    attested = [ledger for ledger, reply in replies.items() if not reply.awaited_sites]
    problems = {ledger: _describe_result(results[ledger]) for ledger in ledgers if ledger not in attested}
    if as_json:
        print_json({"attested_ledgers": attested, "problems": problems})
    else:
        for ledger, result in results.items():
            typer.echo(f"{ledger}: {_describe_result(result)}")
    if 2 * len(attested) <= len(ledgers):
        is_refused = 2 * (len(replies) - len(attested)) > len(ledgers)
        raise (ConflictError if is_refused else RetryableError)(
            f"most ledgers of {site} must be attested: attested_count={len(attested)} "
            f"ledger_count={len(ledgers)}"
        )
