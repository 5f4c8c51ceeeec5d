"""Restart and recovery of a voter with ten years of committed batches and a backlog of open registers.

The restarted voter (base) has the real stores. It has an index row for every batch, and files for those that
it fetches. Its peers keep their state in memory, and messages are encoded and delivered without delay.
With --replacement, it also times the copy of every decision from one real store to an empty one.
"""

import argparse
import random
import sqlite3
import tempfile
import time
from pathlib import Path

from polaris_relay.model.api import BatchSummary
from polaris_relay.model.batch import DETECTION_BYTES, Batch, CommittedBatch, DetectorResult, DetectorStatus
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, ImageManifest
from polaris_relay.model.partner import Partner
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.records import encode_record
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.protocol.network import Envelope, LinkEstimate, NetworkView, Outbox
from polaris_relay.protocol.publication_messages import Ballot, BatchHeader, BatchTransfer, Register
from polaris_relay.protocol.wire import decode_message, encode_message
from polaris_relay.publication.decisions import DecisionCopier
from polaris_relay.publication.publisher import Publisher
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.security.generations import GenerationTable
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.storage.register_store import FileRegisterStore
from polaris_relay.testbed.simulation.cluster import (
    BASE,
    MAIN,
    SUMMIT,
    Scope,
    SimulationOptions,
    create_config,
)
from polaris_relay.testbed.simulation.ledger_stores import (
    LedgerDisk,
    MemoryBatchStore,
    MemoryMembershipRecords,
    MemoryRegisterStore,
)

EPOCH_COUNT = 1000
ALERT_COUNT = 10_000


def write_history(directory: Path, batch_count: int) -> SequenceSet:
    history = SequenceSet(
        dict.fromkeys(range(EPOCH_COUNT), RangeSet.from_range(0, batch_count // EPOCH_COUNT))
    )
    summary = BatchSummary("0" * 64, ALERT_COUNT, "main", 0.0)
    headers = (
        BatchHeader(sequence, f"old-{index:08}", index, summary) for index, sequence in enumerate(history)
    )
    rows = (
        (
            header.sequence.epoch,
            header.sequence.counter,
            header.image_id,
            header.readout_time,
            encode_record(header),
        )
        for header in headers
    )
    FileBatchStore(directory).close()
    with sqlite3.connect(directory / "batches.sqlite") as connection:
        connection.executemany("INSERT INTO batches VALUES (?, ?, ?, ?, ?)", rows)
        connection.execute("UPDATE sequence_sets SET record = ?", (encode_record((history, history)),))
    connection.close()
    return history


def create_batch(index: int) -> CommittedBatch:
    key = ObjectKey(ObjectKind.IMAGE, f"new-{index}")
    manifest = ImageManifest(
        sequence=SequenceNumber(EPOCH_COUNT, index), object_key=key, exposure=Exposure(1e9), entries=()
    )
    result = DetectorResult(
        "D0", DetectorStatus.OK, detections=random.randbytes(ALERT_COUNT * DETECTION_BYTES)
    )
    return CommittedBatch(
        manifest, encode_record(Batch(image_id=key.object_id, results=(result,))), "main", 1e9
    )


def create_peer_stores(
    disk: LedgerDisk, history: SequenceSet
) -> tuple[MemoryRegisterStore, MemoryBatchStore]:
    batches = MemoryBatchStore(disk, on_put=lambda batch: None)
    batches.sequences = batches.decided = batches.sequences | history
    return MemoryRegisterStore(disk), batches


def measure_recovery(
    directory: Path, history: SequenceSet, peer_disk: LedgerDisk
) -> tuple[float, float, int]:
    """Return the seconds until base may vote and has recovered, and the bytes other than batches."""
    config = create_config(SimulationOptions(Scope.COMMIT))
    stores = {name: create_peer_stores(peer_disk, history) for name in (SUMMIT, MAIN)}
    start_time, control_bytes = time.monotonic(), 0
    stores[BASE] = registers, batches = FileRegisterStore(directory, 64_000_000), FileBatchStore(directory)
    outboxes = {name: Outbox() for name in stores}
    publishers = {
        name: Publisher(
            config,
            name,
            random.randbytes(16),
            GenerationTable(config, MemoryMembershipRecords()),
            *stores[name],
            outbox,
            random.Random(),
            time.time,
        )
        for name, outbox in outboxes.items()
    }
    view = NetworkView(live_links=dict.fromkeys(config.links, LinkEstimate(None, 0.0)))
    for publisher in publishers.values():
        publisher.handle_view(view, time.monotonic())
    vote_s = 0.0
    while not publishers[BASE].is_recovered:
        was_voting = publishers[BASE].may_vote(Partner.STANDBY)
        for name, publisher in publishers.items():
            publisher.handle_tick(time.monotonic())
            batches.commit()
            registers.commit()
            for outgoing in outboxes[name].take_messages():
                if outgoing.destination in publishers:
                    data, now = encode_message(outgoing.message), time.monotonic()
                    is_counted = BASE in (name, outgoing.destination) and not isinstance(
                        outgoing.message, BatchTransfer
                    )
                    control_bytes += len(data) if is_counted else 0
                    publishers[outgoing.destination].handle_message(
                        Envelope(name, decode_message(data), now), now
                    )
        vote_s = vote_s if was_voting else time.monotonic() - start_time
    duration_s = time.monotonic() - start_time
    assert registers.registers == peer_disk.registers
    assert {
        sequence: batches.get_batch(sequence) for sequence in batches.decided - history
    } == peer_disk.batches
    return vote_s, duration_s, control_bytes


def measure_decision_copy(directory: Path, history: SequenceSet) -> float:
    """Return the seconds that a replacement and its sibling need, on one core, to copy the decisions."""
    config = create_config(SimulationOptions(Scope.COMMIT, ledger_counts={"base": 3}))
    outbox, batches = Outbox(), FileBatchStore(directory / "replacement")
    sibling, replacement = (
        DecisionCopier(ReplicaMonitor(config, name, bytes(16), outbox), store, outbox)
        for name, store in ((BASE, FileBatchStore(directory)), ("base-ledger-1", batches))
    )
    start_time = time.monotonic()
    while batches.copied_decisions != history:
        replacement.request_decisions({BASE: history}, time.monotonic())
        (request,) = outbox.take_messages()
        sibling.handle_request("base-ledger-1", decode_message(encode_message(request.message)))
        (reply,) = outbox.take_messages()
        replacement.handle_reply(decode_message(encode_message(reply.message)))
        batches.commit()
    duration_s = time.monotonic() - start_time
    assert batches.find_decision("old-00000000").sequence == next(iter(history))
    return duration_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--committed", type=int, default=3_650_000, help=f"a multiple of {EPOCH_COUNT}")
    parser.add_argument("--open-registers", type=int, default=4000)
    parser.add_argument("--missed-batches", type=int, default=100)
    parser.add_argument("--replacement", action="store_true")
    arguments = parser.parse_args()
    registers = (
        Register(f"open-{index}", Ballot(1, "main", bytes(16))) for index in range(arguments.open_registers)
    )
    peer_disk = LedgerDisk(
        registers={register.image_id: register for register in registers},
        batches={
            batch.manifest.sequence: batch for batch in map(create_batch, range(arguments.missed_batches))
        },
    )
    with tempfile.TemporaryDirectory() as directory:
        history = write_history(Path(directory), arguments.committed)
        if arguments.replacement:
            print(f"decision_copy_s={measure_decision_copy(Path(directory), history):.1f}")
        vote_s, duration_s, control_bytes = measure_recovery(Path(directory), history, peer_disk)
    print(f"{vars(arguments)}: vote_s={vote_s:.2f} recovery_s={duration_s:.2f}", f"{control_bytes=}")


if __name__ == "__main__":
    main()
