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
from polaris_relay.model.attestation import ATTESTATION_PATH, AttestationReply
from polaris_relay.model.errors import ConflictError, PolarisError, RetryableError

app = create_app()

_STATEMENT = (
    "no summit host was restored from a snapshot or a backup, and no summit ledger's disk was emptied"
)


async def _send_attestation(client: AsyncOperatorClient, ledger: str) -> AttestationReply | PolarisError:
    try:
        return await client.connections.request_json(
            ledger, Request("POST", ATTESTATION_PATH), AttestationReply
        )
    except PolarisError as error:
        return error


def _describe_result(result: AttestationReply | PolarisError) -> str:
    if isinstance(result, PolarisError):
        return f"not attested: {result}"
    if result.awaited_sites:
        sites = " and ".join(result.awaited_sites)
        return f"not attested: its vote log is new, so it must read the votes of {sites}"
    return "attested until it restarts"


@app.command()
def attest_disks(
    config_path: ConfigOption,
    is_confirmed: Annotated[bool, typer.Option("--yes", help=f"State that {_STATEMENT}.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Release the images that wait because the summit has restarted while a processing site is absent.

    The statement must hold since the summit last had contact with that site. If it is false, an image can
    get two batches.
    """
    if not is_confirmed:
        raise typer.BadParameter(
            f"it states that {_STATEMENT} since the summit last had contact with the absent site, and a "
            "false statement can give an image two batches",
            param_hint="--yes is required",
        )
    config = load_config(config_path)
    ledgers = config.list_ledgers(config.get_site(SiteRole.SOURCE))

    async def send_attestations(client: AsyncOperatorClient) -> list[AttestationReply | PolarisError]:
        return await asyncio.gather(*(_send_attestation(client, ledger) for ledger in ledgers))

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
            f"images wait until most summit ledgers are attested: attested_count={len(attested)} "
            f"ledger_count={len(ledgers)}"
        )
