"""The blocking side of FileStore: one thread for each channel, in a process of its own.

Invariants:
- One server at a time uses a directory. A new one waits for the server of a killed relay to exit.
- A reply is sent only after its operation has returned, and reports a state that includes its effects.
"""

import contextlib
import fcntl
import itertools
import os
import pickle
import socket
import threading
from pathlib import Path
from typing import BinaryIO, cast

import msgspec

from polaris_relay.model.custody_messages import Chunk, ChunkData, FileCustody
from polaris_relay.model.durable import convert_os_error, create_directory, open_descriptor
from polaris_relay.model.errors import PolarisError
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.model.shares import Share, ShareClaims, ShareRule
from polaris_relay.storage.files import shares
from polaris_relay.storage.files.chunk_store import ChunkStore
from polaris_relay.storage.files.digests import Buffer
from polaris_relay.storage.files.maintenance import Maintenance
from polaris_relay.storage.files.partial_file import ChunkWrite
from polaris_relay.storage.files.small_files import SmallFileWriter
from polaris_relay.storage.files.upload import Upload
from polaris_relay.storage.process.channel import (
    CHANNEL_POOLS,
    LENGTH_PREFIX,
    Reply,
    encode_message,
    iterate_payloads,
    map_channel_memory,
)
from polaris_relay.storage.reserve import SpaceReserve

_RESERVE_BYTES = 4 * 1024**2


def _restore_payload(payload: Buffer) -> Buffer:
    return payload


class _SharedPayload:
    """Exports the buffer of its payload only while it is pickled.

    A PickleBuffer must not outlive that call. If an exception's traceback puts it in a reference cycle with
    the memoryview that it exports, CPython's garbage collector clears the memoryview first, and crashes.
    """

    def __init__(self, payload: Buffer) -> None:
        self._payload = payload

    def __reduce__(self) -> tuple[object, ...]:
        return _restore_payload, (pickle.PickleBuffer(self._payload),)


def share_payload(payload: Buffer) -> Buffer:
    """Mark `payload` for transfer through shared memory. The result is usable only in a message."""
    return cast(Buffer, _SharedPayload(payload))


class StoreOperations:
    """The methods that a FileStore calls. FileStore documents them."""

    def __init__(self) -> None:
        self._uploads: dict[int, Upload] = {}
        self._resources = contextlib.ExitStack()
        self._is_initialized = False
        self._state_versions = itertools.count(1)
        self._state_mutex = threading.Lock()
        self._sequence_sets: tuple[SequenceSet, ShareClaims] | None = None
        self._encoded_sets = b""

    def open_store(self, directory: Path, capacity_bytes: int | None) -> None:
        create_directory(directory)
        fcntl.flock(self._resources.enter_context(open_descriptor(directory)), fcntl.LOCK_EX)
        reserve = SpaceReserve(directory, _RESERVE_BYTES)
        reserve.maintain()
        self._store = self._resources.enter_context(contextlib.closing(ChunkStore(directory, capacity_bytes)))
        self._maintenance = Maintenance(self._store, reserve)
        self._small_files = SmallFileWriter(self._store)
        self._is_initialized = True

    def close_store(self) -> None:
        self._resources.close()

    def run_maintenance(self) -> None:
        self._maintenance.run_cycle()

    def write_chunks(self, writes: list[ChunkWrite]) -> list[FileCustody]:
        return self._store.write_chunks(writes)

    def write_small_files(self, writes: list[ChunkWrite]) -> list[FileCustody]:
        return self._small_files.write_files(writes)

    def write_upload_part(self, upload_id: int, file: FileKey, part: Buffer) -> None:
        if upload_id not in self._uploads:
            self._uploads[upload_id] = Upload(self._store, file)
        self._uploads[upload_id].write_part(part)

    def finish_upload(self, upload_id: int, file: FileKey, last_part: Buffer) -> None:
        (self._uploads.pop(upload_id, None) or Upload(self._store, file)).finish_file(last_part)

    def abort_upload(self, upload_id: int) -> None:
        if upload := self._uploads.pop(upload_id, None):
            upload.close()

    def read_chunk(self, chunk: Chunk) -> ChunkData | None:
        data = self._store.read_chunk(chunk)
        return None if data is None else ChunkData(data.block_digests, share_payload(data.payload))

    def get_custody(self, files: list[FileKey], accepts_transit: bool) -> list[FileCustody]:
        return self._store.get_custody(files, accepts_transit)

    def get_paths(self, files: list[FileKey]) -> list[Path | None]:
        return list(map(self._store.get_path, files))

    def verify_file(self, file: FileKey) -> bool:
        return self._store.verify_file(file)

    def confirm_share(self, manifest: Manifest, verify: bool, candidates: dict[ShareRule, RangeSet]) -> Share:
        return shares.confirm_share(self._store, manifest, verify, candidates)

    def get_manifest(self, sequence: SequenceNumber) -> Manifest | None:
        return shares.get_manifest(self._store, sequence)

    def delete_files(self, files: list[FileKey], evicted: SequenceSet) -> None:
        shares.delete_files(self._store, files, evicted)

    def create_reply(self, result: object) -> Reply:
        if not self._is_initialized:
            return Reply(result, 0, 0, {}, None, ())
        store = self._store
        with self._state_mutex:
            summary, counters = store.index.summary, store.counters.values.copy()
            sequence_sets = (summary.manifests, summary.claims)
            if sequence_sets != self._sequence_sets:
                self._encoded_sets = msgspec.msgpack.encode(sequence_sets)
            self._sequence_sets = sequence_sets
            return Reply(
                result,
                next(self._state_versions),
                store.space.used_bytes,
                counters,
                self._encoded_sets,
                store.faults.list_faults(),
            )


def serve_store(control: socket.socket) -> None:
    """Serve the FileStore at the other end of `control`, and return when that end is closed.

    The threads may still be running then. The caller exits the process, which the store treats as a crash.
    """
    with control:
        _, descriptors, _, _ = socket.recv_fds(control, 1, len(CHANNEL_POOLS) + 1)
        if not descriptors:
            return
        operations, memories = StoreOperations(), map_channel_memory(descriptors[0])
        os.close(descriptors[0])
        for pool, descriptor, memory in zip(CHANNEL_POOLS, descriptors[1:], memories, strict=True):
            arguments = (operations, socket.socket(fileno=descriptor), memory)
            threading.Thread(target=_serve_channel, args=arguments, name=pool.name, daemon=True).start()
        control.recv(1)


def _serve_channel(operations: StoreOperations, connection: socket.socket, memory: memoryview) -> None:
    """An idle thread references nothing of its last call, which may hold a manifest or a 4 MiB payload."""
    sent_sequence_sets = None

    def send_reply(reply: Reply) -> None:
        nonlocal sent_sequence_sets
        if reply.sequence_sets == sent_sequence_sets:
            reply = reply._replace(sequence_sets=None)
        else:
            sent_sequence_sets = reply.sequence_sets
        connection.sendall(encode_message(tuple(reply), memory))

    with connection, connection.makefile("rb") as stream, contextlib.suppress(ConnectionError):
        while True:
            send_reply(operations.create_reply(_run_next_call(operations, stream, memory)))


def _run_next_call(operations: StoreOperations, stream: BinaryIO, memory: memoryview) -> object:
    """Return the call's result or its PolarisError. Raises ConnectionError at the end of `stream`."""
    (size,) = LENGTH_PREFIX.unpack(_read_exactly(stream, LENGTH_PREFIX.size))
    method_name, arguments = pickle.loads(_read_exactly(stream, size), buffers=iterate_payloads(memory))
    try:
        return getattr(operations, method_name)(*arguments)
    except OSError as error:
        return convert_os_error(error, f"files ({method_name})")
    except PolarisError as error:
        return error


def _read_exactly(stream: BinaryIO, size: int) -> bytes:
    if len(data := stream.read(size)) < size:
        raise ConnectionError(f"the channel was closed: expected_bytes={size} actual_bytes={len(data)}")
    return data
