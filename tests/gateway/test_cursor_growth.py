"""A cursor stays short and resumes, whatever the number of restarts, placements and programs."""

import asyncio
import base64
import contextlib
import random
import time
import zlib
from unittest.mock import Mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.gateway.cursor_lookups import resolve_cursor
from polaris_relay.gateway.interned_cursors import CursorTable
from polaris_relay.gateway.publication_index import GatewayBatchStore
from polaris_relay.gateway.state import GatewayState
from polaris_relay.gateway_api.cursor import Cursor, decode_cursor, encode_cursor
from polaris_relay.ledger.sequences import SequenceAllocator
from polaris_relay.model.errors import InvalidInputError, RetryableError
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.programs import ProgramTerms
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet, create_epoch
from polaris_relay.security.access import PUBLIC, UNRESTRICTED, Principal
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch
from tests.gateway.conftest import gateway as gateway

MAX_LENGTH = 2300
MAX_PRIVATE_LENGTH = 16_400
QUIET_TIME_S = 1_900_000_000


def create_exposure(program, is_private=False):
    return Exposure(0.0, program=program, program_terms=ProgramTerms(0.0, 80, is_private))


def create_history(restart_count, epoch_count, seed=0):
    """Each process has `epoch_count` epochs, and the last one has 1,000."""
    rng, epochs = random.Random(seed), {}
    for index in range(restart_count):
        first = create_epoch(1.8e9 + 3e8 * index / restart_count, rng)
        for epoch in range(first, first + (1000 if index == restart_count - 1 else epoch_count)):
            epochs[epoch] = RangeSet.from_range(0, rng.randrange(2, 8000))
    return SequenceSet(epochs)


def list_next_batches(known, epochs):
    return SequenceSet.from_numbers(
        SequenceNumber(epoch, known.epochs[epoch].boundaries[-1]) for epoch in epochs
    )


def create_table(known, config=None, **fields):
    table = CursorTable(config or ClusterConfig({}, {}, {}))
    table.set_state(GatewayState(known, known, knows_old_epochs=True, quiet_time_s=QUIET_TIME_S, **fields))
    return table


def resume(table, text, quiet=None, earlier=None, principal=PUBLIC):
    """`quiet` has the batches that were published by QUIET_TIME_S, and `earlier` those before the start."""

    async def call_method(method, claims, argument):
        if method.__name__ == "find_implied_sequences":
            return earlier
        return quiet if quiet and argument == QUIET_TIME_S else EMPTY_SEQUENCES

    async def run_call(function):
        return function()

    worker = Mock(cursors=table, backend=Mock(call_method=call_method))
    worker.scheduler.get_account.return_value.run_call = run_call
    return asyncio.run(resolve_cursor(worker, Mock(principal=principal), text))


@pytest.mark.parametrize("replayed_share", [0.5, 1])
def test_cursor_of_ten_years_is_short_and_resumes_after_any_growth(replayed_share):
    """K787 and K78. There are 1,000 restarts with 48 placements. Then 5,000 old epochs grow."""
    quiet, rng = create_history(1000, 48), random.Random(0)
    epochs = sorted(quiet.epochs)
    recent = list_next_batches(quiet, rng.sample(epochs[-1000:], 100))
    known = quiet | recent
    received = known.select_epochs(epochs[: int(replayed_share * len(epochs))]) | recent
    text = create_table(known, recent=recent).intern_cursor(Cursor(received)).text
    assert len(text) <= MAX_LENGTH
    later = known | list_next_batches(known, rng.sample(epochs, 5000)) | create_history(1, 1, seed=1)
    assert resume(create_table(later), text, quiet).value.received == received
    assert resume(create_table(quiet), text).value.received == received  # A gateway that lags.


def test_cursor_with_a_start_time_does_not_grow_with_the_programs():
    """K788. The 2,200 epochs have random IDs, as in release 0.7.0."""
    rng = random.Random(0)
    epochs = [create_epoch(1.8e9 + 2 * index, rng) for index in range(2200)]
    known, earlier = (SequenceSet(dict.fromkeys(epochs, RangeSet((0, stop)))) for stop in (900, 400))
    table = create_table(known)
    cursor = table.create_start_cursor(earlier, 5000, PUBLIC)
    for stop in (0, 1, 1000, 2190, 2200):
        cursor = table.extend_cursor(cursor, known.select_epochs(epochs[:stop]))
        assert len(cursor.text) <= MAX_LENGTH
        resumed = resume(table := create_table(known), cursor.text, known, earlier)
        assert (resumed.value.received, resumed.value.start_time_ms) == (cursor.value.received, 5000)
        cursor = resumed
    assert resume(create_table(known), cursor.text).value.received == known  # It needs no query any more.


@pytest.mark.parametrize("stop", [50_000, 100_000])
def test_cursor_with_a_gap_for_each_waiting_image_is_short_and_resumes(stop):
    """Every second image waits for its pipeline. The first 100 of those have just got their batches."""
    quiet, recent = (
        SequenceSet({7: RangeSet.from_values(item)}) for item in (range(0, 100_000, 2), range(1, 200, 2))
    )
    received = (known := quiet | recent) & SequenceSet({7: RangeSet((0, stop))})
    text = create_table(known, recent=recent).intern_cursor(Cursor(received)).text
    assert len(text) <= MAX_LENGTH
    later = SequenceSet({7: RangeSet((0, 200_000))})
    assert resume(create_table(later), text, quiet).value.received == received


def create_private_history(program_count, restart_count):
    rng, public = random.Random(0), create_history(restart_count, 4)
    program_epochs = {
        create_exposure(f"p{index}", True): frozenset(
            create_epoch(1.8e9 + 3e8 * restart / restart_count, rng) for restart in range(restart_count)
        )
        for index in range(program_count)
    }
    private = dict.fromkeys(frozenset().union(*program_epochs.values()), RangeSet((0, 500)))
    return public | SequenceSet(private), program_epochs


def create_principal(indexes):
    return Principal(frozenset(f"p{index}" for index in indexes))


def test_cursor_with_many_private_epochs_works_for_a_token_with_other_programs():
    """K941. The second token lacks two of the 64 programs and has two more. The third is the first."""
    quiet, program_epochs = create_private_history(66, 100)
    first, second = create_principal(range(64)), create_principal(range(2, 66))
    cursor = create_table(quiet, program_epochs=program_epochs).get_latest_cursor(first)
    known = quiet | list_next_batches(quiet, random.Random(0).sample(sorted(quiet.epochs), 3000))
    table = create_table(known, program_epochs=program_epochs)
    resumed = resume(table, cursor.text, quiet, principal=second)
    pending = (known - cursor.value.received).omit_epochs(table.get_hidden_epochs(second))
    assert table.get_pending(resumed) == pending
    text = table.extend_cursor(resumed, pending).text
    assert max(len(cursor.text), len(text)) <= MAX_PRIVATE_LENGTH
    visible = known.omit_epochs(table.get_hidden_epochs(second))
    unchanged = create_table(visible | quiet, program_epochs=program_epochs)
    other = resume(unchanged, cursor.text, quiet, principal=second)
    assert unchanged.extend_cursor(other, pending).text == text  # Hidden batches have no effect.
    table = create_table(known, program_epochs=program_epochs)
    expected = (known - cursor.value.received - pending).omit_epochs(table.get_hidden_epochs(first))
    assert table.get_pending(resume(table, text, quiet, principal=first)) == expected


def test_cursor_of_an_unrestricted_token_with_1000_private_programs_is_refused_only_for_other_tokens():
    known, program_epochs = create_private_history(1000, 10)
    text = create_table(known, program_epochs=program_epochs).get_latest_cursor(UNRESTRICTED).text
    assert len(text) <= MAX_PRIVATE_LENGTH
    table = create_table(known, program_epochs=program_epochs)
    assert resume(table, text, principal=UNRESTRICTED).value.received == known
    assert not table.get_pending(resume(table, text))
    with pytest.raises(RetryableError, match="private programs"):
        resume(table, text, principal=create_principal([0]))


def test_gateway_issues_version_2_while_another_runs_release_0_7():
    known = create_history(5, 48)
    text = create_table(known, has_peer_without_sections=True).get_latest_cursor().text
    assert text == encode_cursor(Cursor(known), known)
    assert decode_cursor(text, known).received == resume(create_table(known), text).value.received == known


def test_public_epochs_of_a_process_are_consecutive_and_count_no_private_ones():
    context = Mock(rng=random.Random(0), get_wall_time=lambda: 1.8e9)
    allocator = SequenceAllocator(context, Mock(sequences=EMPTY_SEQUENCES, references=EMPTY_SEQUENCES))
    epochs = [
        allocator.create_sequence(create_exposure(f"p{index}", index % 2 == 1), needs_batch=True).epoch
        for index in range(20)
    ]
    assert epochs[::2] == list(range(epochs[0], epochs[0] + 10))
    assert all(abs(first - second) > 1000 for first in epochs[1::2] for second in epochs if first != second)


sets = st.dictionaries(
    st.integers(0, 400) | st.integers(0, 2**63 - 1),
    st.sets(st.integers(0, 120), min_size=1, max_size=60).map(RangeSet.from_values),
    max_size=12,
).map(SequenceSet)


@settings(deadline=None, max_examples=40)
@given(sets, sets, sets, sets, sets)
def test_cursor_is_exact_or_refused(extra, unread, recent, unfetched, difference):
    known = SequenceSet(dict.fromkeys(range(0, 400, 2), RangeSet((0, 100)))) ^ extra | recent | unfetched
    table = CursorTable()
    table.set_state(GatewayState(known - unfetched, known, knows_old_epochs=True, recent=recent - unfetched))
    received = known - unread | (extra - known)
    text = table.intern_cursor(Cursor(received)).text
    assert create_table(known - recent - unfetched).parse_cursor(text).value.received == received
    with contextlib.suppress(RetryableError):
        assert create_table(known ^ difference).parse_cursor(text).value.received == received


@settings(deadline=None, max_examples=300)
@given(st.lists(st.integers(0, 3) | st.integers(0, 255), max_size=120))
def test_malformed_section_raises_only_the_documented_errors(values):
    payload = bytes([3, 0, 0, len(values), *values])
    with contextlib.suppress(InvalidInputError, RetryableError):
        text = base64.urlsafe_b64encode(payload + zlib.crc32(payload).to_bytes(4)).decode()
        create_table(create_history(1, 1)).parse_cursor(text)


def create_batch(epoch, counter, publication_time):
    batch = create_random_batch(f"image-{epoch}-{counter}", 0, 0, 1)
    committed = create_committed_batch(batch, SequenceNumber(epoch, counter), time.time() - 9000)
    return replace(committed, publication_time=publication_time)


def test_store_of_release_0_7_gains_the_index_and_a_restart_keeps_the_quiet_time_early(tmp_path):
    now = time.time()
    with contextlib.closing(FileBatchStore(tmp_path)) as store:
        store.put_batch(create_batch(1, 0, now - 9000))
        store.commit()
    with contextlib.closing(GatewayBatchStore(tmp_path)) as store:
        for counter, age_s in enumerate([5000, 3650, 3600], 1):
            store.put_batch(create_batch(1, counter, now - age_s))
        store.commit()
    with contextlib.closing(GatewayBatchStore(tmp_path)) as store:
        assert (len(store.sequences), [item.counter for item in store.recent]) == (4, [2, 3])
        store.put_batch(create_batch(1, 4, now))
        store.advance_quiet_time(now)
        assert [item.counter for item in store.recent] == [4]
    for path in tmp_path.glob("batches.sqlite*"):
        path.unlink()
    with contextlib.closing(GatewayBatchStore(tmp_path)) as store:
        assert len(store.list_publications((0, 0, 0), -1)[0]) == 4


@pytest.mark.slow
@pytest.mark.asyncio(loop_scope="module")
async def test_stored_cursors_resume_at_a_real_gateway_after_many_old_epochs_have_grown(gateway):
    """K787. One cursor is as release 0.7.0 issued it."""
    rng = random.Random(0)
    epochs = [create_epoch(1.8e9 + 2 * index, rng) for index in range(200)]
    for index, epoch in enumerate(epochs):
        gateway.harness.commit_batch(create_batch(epoch, 0, time.time() - 3600 + index), None)
    async with gateway.open_stream(start="earliest") as reader:
        await reader.read_image_ids(len(epochs))
    known = SequenceSet(dict.fromkeys(epochs, RangeSet((0, 1))))
    cursors = await gateway.get_latest_cursor(), encode_cursor(Cursor(known), known)
    assert len(cursors[0]) <= MAX_LENGTH and cursors[0] != cursors[1]
    for epoch in epochs[:100]:
        gateway.harness.commit_batch(create_batch(epoch, 1, time.time()), None)
    async with gateway.open_stream(start="earliest") as reader:
        await reader.read_image_ids(len(epochs) + 100)
    for cursor in cursors:
        async with gateway.open_stream(cursor) as reader:
            assert sorted(await reader.read_image_ids(100)) == sorted(
                f"image-{item}-1" for item in epochs[:100]
            )
            await reader.read_until("heartbeat", pending_count=0)


def test_claims_of_a_busy_program_do_not_grow_beside_many_other_programs():
    """K497. Each of 100 programs has a few images, and one has many, with 60 placements in turn."""
    placement = Mock(rank_relays=lambda site, index: [index, index])
    context = Mock(rng=random.Random(0), get_wall_time=lambda: 1.8e9, placement=placement)
    context.config.sites = ["summit"]
    allocator = SequenceAllocator(context, Mock(sequences=EMPTY_SEQUENCES, references=EMPTY_SEQUENCES))

    def create_sequences(program, count):
        exposure, entries = create_exposure(program), [[Mock(placement_index=index)] for index in range(60)]
        return [
            allocator.create_sequence(exposure, needs_batch=True, entries=entries[index % 60])
            for index in range(count)
        ]

    assert len({item.epoch for index in range(100) for item in create_sequences(f"p{index}", 5)}) == 100
    sequences = create_sequences("busy", 1200)[120:]
    for index in range(60):
        (counters,) = SequenceSet.from_numbers(sequences[index::60]).epochs.values()
        assert len(counters.ranges) == 1
