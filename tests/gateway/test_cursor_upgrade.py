"""A cursor resumes across a rolling upgrade from release 0.7.0, and across a step of a gateway's clock."""

import asyncio
import contextlib
import math
import time
from unittest.mock import Mock

import pytest

from polaris_relay.gateway import publication_index
from polaris_relay.gateway.cursor_lookups import resolve_cursor
from polaris_relay.gateway.peer_gateways import PeerGateways
from polaris_relay.gateway.peer_upgrade_marker import PeerUpgradeMarker
from polaris_relay.gateway.publication_index import GatewayBatchStore
from polaris_relay.gateway.state import GatewayState
from polaris_relay.model.errors import RetryableError
from polaris_relay.protocol.gateway_messages import GatewayStatus, RevocationQuery
from polaris_relay.protocol.network import Envelope
from polaris_relay.security.access import PUBLIC
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from tests.expected_failures import parametrize_trigger
from tests.gateway.test_cursor_growth import create_batch, create_table

EPOCHS = range(1000, 201_000, 1000)


def put_batches(store, epochs, counter, start_time):
    for index, epoch in enumerate(epochs):
        store.put_batch(create_batch(epoch, counter, start_time + index / 100))
    store.commit()


def issue_cursor(store, **fields):
    known, table = store.sequences, create_table(store.sequences)
    if isinstance(store, GatewayBatchStore):
        fields |= {"quiet_time_s": store.quiet_time_s, "recent": store.recent}
    table.set_state(GatewayState(known, known, knows_old_epochs=True, **fields))
    return table.get_latest_cursor()


def find_received(store, text):
    """Return None if a gateway with `store` refuses the cursor."""

    async def call_method(method, claims, hint):
        publication_time = store.find_publication_time(hint) if isinstance(hint, tuple) else hint
        return store.durable - store.list_publications((publication_time, math.inf, 0), -1)[0]

    async def run_call(function):
        return function()

    worker = Mock(cursors=create_table(store.sequences), backend=Mock(call_method=call_method))
    worker.scheduler.get_account.return_value.run_call = run_call
    with contextlib.suppress(RetryableError):
        return asyncio.run(resolve_cursor(worker, Mock(principal=PUBLIC), text)).value.received


def test_silent_gateway_counts_as_old_until_all_have_reported_their_upgrade(tmp_path):
    """K1030."""
    config = plan_cluster(ClusterOptions(gateways_per_site=2)).config
    names = PeerGateways(config, "main-gateway-0").names

    def restart_gateway(versions, is_store_empty=False):
        peers = PeerGateways(config, "main-gateway-0")
        marker = PeerUpgradeMarker(tmp_path, is_store_empty=is_store_empty)
        for name, version in zip(names, versions, strict=False):
            peers.handle_message(Envelope(name, RevocationQuery(b"", GatewayStatus(0, True, version)), 0), 0)
        marker.record_peer_status(peers.has_peer_without_sections)
        return marker.has_peer_without_sections

    assert restart_gateway([]) and restart_gateway([3] * (len(names) - 1))
    assert not restart_gateway([3] * len(names)) and not restart_gateway([])
    assert restart_gateway([2]) and restart_gateway([])
    assert not restart_gateway([], is_store_empty=True) and not restart_gateway([])


def test_cursor_resumes_if_its_epochs_have_grown_before_the_upgrade(tmp_path, monkeypatch):
    """K1031."""
    monkeypatch.setattr(publication_index, "_BACKFILL_PAGE_SIZE", 7)
    with contextlib.closing(FileBatchStore(tmp_path)) as store:
        put_batches(store, EPOCHS, 0, time.time() - 3600)
        cursor = issue_cursor(store, has_peer_without_sections=True)
        put_batches(store, EPOCHS[:40], 1, time.time() - 1800)
    with contextlib.closing(GatewayBatchStore(tmp_path)) as store:
        assert store.list_publications((0, 0, 0), -1)[0] == store.sequences
        assert find_received(store, cursor.text) == cursor.value.received


@pytest.mark.parametrize(("indexed_epochs", "read_count"), [(EPOCHS[:150], 50), (EPOCHS[50:], 250)])
def test_backfill_resumes_after_the_existing_rows_and_leaves_no_gap(
    tmp_path, monkeypatch, indexed_epochs, read_count
):
    """The first state is that of an interrupted start, and the second can follow a downgrade."""
    with contextlib.closing(GatewayBatchStore(tmp_path)) as store:
        put_batches(store, indexed_epochs, 0, time.time())
    with contextlib.closing(FileBatchStore(tmp_path)) as store:
        put_batches(store, EPOCHS, 0, time.time())
    entries, write_publications = [], GatewayBatchStore._write_publications

    def record_entries(store, page):
        entries.extend(page)
        write_publications(store, page)

    monkeypatch.setattr(GatewayBatchStore, "_write_publications", record_entries)
    with contextlib.closing(GatewayBatchStore(tmp_path)) as store:
        assert store.list_publications((0, 0, 0), -1)[0] == store.sequences
    assert len(entries) == read_count


def check_cursor_after_growth(directory, clock_offset_s=0, has_peer_without_sections=False):
    """The subscriber's last batches and the later ones are in the same 40 old epochs."""
    now = time.time()
    with contextlib.closing(GatewayBatchStore(directory)) as store:
        put_batches(store, EPOCHS, 0, now - 3600)
        put_batches(store, EPOCHS[:40], 1, now - 1)
        store.advance_quiet_time(now + clock_offset_s, confirmed_time=now)
        cursor = issue_cursor(store, has_peer_without_sections=has_peer_without_sections)
        put_batches(store, EPOCHS[:40], 2, now + 10)
        assert find_received(store, cursor.text) == cursor.value.received


@pytest.mark.parametrize("clock_offset_s", [-600, 0, 600])
def test_cursor_resumes_after_a_step_of_its_gateways_clock(tmp_path, clock_offset_s):
    """K1032."""
    check_cursor_after_growth(tmp_path, clock_offset_s)


@parametrize_trigger("has_old_gateway", False, True, "K1061: version 2 of the cursor has no quiet time")
def test_cursor_from_a_mixed_cluster_resumes_after_its_last_epochs_have_grown(tmp_path, has_old_gateway):
    check_cursor_after_growth(tmp_path, has_peer_without_sections=has_old_gateway)
