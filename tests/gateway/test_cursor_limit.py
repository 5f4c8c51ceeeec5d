"""Why a gateway that has never been current refuses streams beyond MAX_LISTED_EPOCHS (K78)."""

import random
import ssl

import aiohttp
import pytest

from polaris_relay.gateway.interned_cursors import CursorTable
from polaris_relay.gateway.state import GatewayState
from polaris_relay.gateway_api.cursor import MAX_LISTED_EPOCHS
from polaris_relay.gateway_api.stream import CURSOR_HEADER, STREAM_PATH
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import SequenceSet, create_epoch
from polaris_relay.security.access import Principal
from polaris_relay.testbed.gateway_harness import GatewayHarness


def issue_cursor(known, **fields):
    table = CursorTable()
    table.set_state(GatewayState(known, known, **fields))
    return table.get_latest_cursor().text


def parse_cursor(text, known):
    table = CursorTable()
    table.set_state(GatewayState(known, known, knows_old_epochs=True))
    return table.parse_cursor(text).value.received


@pytest.mark.parametrize("private_count", [200, 3000])
def test_long_cursor_has_only_the_epochs_of_its_principal(private_count):
    rng, member = random.Random(0), Principal(frozenset(["deep"]))
    epochs = [create_epoch(1.8e9 + 86_400 * day, rng) for day in range(2 * private_count)]
    history = SequenceSet(dict.fromkeys(epochs, RangeSet.from_range(0, 2_000_000)))
    public, table = history.select_epochs(epochs[::2]), CursorTable()
    program_epochs = {Exposure(0.0, program="deep"): frozenset(epochs[1::2])}
    table.set_state(GatewayState(history, history, knows_old_epochs=True, program_epochs=program_epochs))
    assert (text := table.get_latest_cursor().text) == issue_cursor(public, knows_old_epochs=True)
    assert table.get_backlog(table.parse_cursor(text, member)).batch_count == len(history - public)
    text = table.get_latest_cursor(member).text
    table.set_state(GatewayState(history, history, knows_old_epochs=True, program_epochs=program_epochs))
    assert table.parse_cursor(text, member).value.received == history


def create_history(epoch_count):
    rng = random.Random(0)
    epochs = [create_epoch(1.8e9 + 86_400 * day, rng) for day in range(epoch_count)]
    return SequenceSet(dict.fromkeys(epochs, RangeSet.from_range(0, 2_000_000)))


def test_gateway_with_a_new_disk_refuses_instead_of_issuing_an_undecodable_cursor():
    history = create_history(MAX_LISTED_EPOCHS + 400)
    listable, unlistable = (history.select_epochs(list(history.epochs)[start:]) for start in (400, 99))
    assert parse_cursor(issue_cursor(listable, knows_old_epochs=False), history) == listable
    with pytest.raises(RetryableError, match="has not been current"):
        issue_cursor(unlistable, knows_old_epochs=False)
    with pytest.raises(RetryableError):
        parse_cursor(issue_cursor(unlistable, knows_old_epochs=True), history)
    assert parse_cursor(issue_cursor(history, knows_old_epochs=True), history) == history


@pytest.mark.xfail(strict=True, raises=RetryableError, reason="K78: a cursor lists about 2,000 restarts")
def test_gateway_with_a_new_disk_issues_a_cursor_for_any_number_of_epochs():
    history = create_history(MAX_LISTED_EPOCHS + 400)
    known = history.select_epochs(list(history.epochs)[99:])
    assert parse_cursor(issue_cursor(known, knows_old_epochs=False), history) == known


@pytest.mark.slow
async def test_gateway_accepts_the_longest_listed_cursor(tmp_path):
    text = issue_cursor(create_history(1800), knows_old_epochs=False, has_peer_without_sections=True)
    assert len(text) > 31_000
    async with GatewayHarness(tmp_path, 1, 1) as harness:
        (url, *_), token, ca_path = harness.access
        connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=ca_path))
        headers = {"Authorization": f"Bearer {token}"}
        async with aiohttp.ClientSession(url, connector=connector, headers=headers) as session:
            for options in ({"headers": {CURSOR_HEADER: text}}, {"params": {"cursor": text}}):
                async with session.get(STREAM_PATH, **options) as response:
                    assert response.status == 200
