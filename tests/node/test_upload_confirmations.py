"""A relay combines the replies of the summit's ledgers to an upload."""

from types import SimpleNamespace

import pytest

from polaris_relay.model.errors import ConflictError
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.node.upload_confirmations import UploadConfirmations
from polaris_relay.protocol.ingest_messages import UploadConfirmation


async def test_upload_is_not_confirmed_while_one_ledger_reports_it_as_contested():
    replies = {
        "lagging": [{"is_recorded": True}] * 2,
        "sealing": [
            {"is_recorded": False, "is_contested": True},
            {"is_recorded": False, "is_conflict": True},
        ],
    }

    def send_report(ledger, report, priority):
        confirmations.handle_message(ledger, UploadConfirmation(report.request_id, **replies[ledger].pop(0)))

    config = SimpleNamespace(
        list_ledgers=lambda site: list(replies), settings=SimpleNamespace(link_timeout_s=60)
    )
    confirmations = UploadConfirmations(config, "summit", send_report)
    with pytest.raises(ConflictError):
        await confirmations.confirm_upload(
            b"", FileKey(ObjectKey(ObjectKind.IMAGE, "image"), "a", 1, bytes(32))
        )


async def test_upload_that_needs_a_majority_asks_a_lagging_ledger_again():
    replies = {"first": [True], "lagging": [False, True], "dead": []}

    def send_report(ledger, report, priority):
        if replies[ledger]:
            confirmations.handle_message(
                ledger, UploadConfirmation(report.request_id, replies[ledger].pop(0))
            )

    config = SimpleNamespace(
        list_ledgers=lambda site: list(replies), settings=SimpleNamespace(link_timeout_s=60)
    )
    confirmations = UploadConfirmations(config, "summit", send_report)
    file = FileKey(ObjectKey(ObjectKind.IMAGE, "image"), "a", 1, bytes(32))
    await confirmations.confirm_upload(b"", file, needs_majority=True)
    assert not any(replies.values())
