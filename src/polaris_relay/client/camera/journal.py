"""The ingest client's durable journal of commit tokens and declarations.

Invariants:
- An image's token is durable before the image is first declared, and is never replaced by another token.
  A summit that has lost its disk therefore never mistakes a retry for a new image.
- A resubmission erases the token permanently, so that later retries send none either.
- The last accepted declaration of a recent image is kept, and only grows. A later submission of some of its
  files therefore names all of them, even to a summit that has lost every disk.
- It has no `submission_id` if the ID has had two submissions, because the ID then names neither.
"""

import asyncio
import contextlib
import os
import secrets
import sqlite3
import threading
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from blake3 import blake3

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.model.api import Declaration
from polaris_relay.model.errors import ConfigError, InvalidInputError, PolarisError
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.security.credentials import TOKEN_PUBLIC_KEY_FILE, get_credential_path

_LOCK_TIMEOUT_S = 30.0
_MAX_DECLARATION_COUNT = 8192
"""A week of images, at 5 kB each."""

T = TypeVar("T")


def get_journal_path(config: ClusterConfig, journal_directory: Path | None) -> Path:
    """Return the journal file of this cluster, by default under $XDG_STATE_HOME/polaris-relay.

    The token-signing public key identifies the cluster, because it outlasts certificates and addresses.
    """
    state_directory = Path(os.environ.get("XDG_STATE_HOME") or "~/.local/state").expanduser()
    directory = Path(journal_directory or state_directory / "polaris-relay").resolve()
    summit = config.get_site(SiteRole.SOURCE)
    for name, node in config.nodes.items():
        if node.site == summit and directory.is_relative_to(Path(node.data_directory).resolve()):
            raise InvalidInputError(f"journal directory {directory} is inside the data directory of {name}")
    key_path = get_credential_path(config, TOKEN_PUBLIC_KEY_FILE)
    try:
        cluster_id = blake3(b"".join(key_path.read_bytes().split())).hexdigest(8)
    except OSError as error:
        raise ConfigError(
            f"cluster.credentials_directory: cannot read {key_path}: {error.strerror}"
        ) from error
    return directory / f"ingest-v1-{cluster_id}.sqlite"


class IngestJournal:
    """Several threads and processes may share one journal. Every method returns after its write is synced."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._lock = threading.RLock()
        self._is_in_transaction = False
        self._queued_writes: list[tuple[Callable[[], Any], asyncio.Future[Any]]] = []
        self._writer: asyncio.Task[None] | None = None
        with self._convert_errors():
            path.parent.mkdir(parents=True, exist_ok=True)
            self._database = sqlite3.connect(path, timeout=_LOCK_TIMEOUT_S, check_same_thread=False)
            self._database.executescript(
                """
                PRAGMA synchronous = EXTRA;
                PRAGMA journal_mode = PERSIST;  -- Unlike WAL, it works in a home directory that hosts share.
                CREATE TABLE IF NOT EXISTS tokens (image_id TEXT PRIMARY KEY, token BLOB) WITHOUT ROWID;
                CREATE TABLE IF NOT EXISTS camera (id INTEGER PRIMARY KEY, camera_id TEXT NOT NULL);
                CREATE TABLE IF NOT EXISTS declarations (image_id TEXT NOT NULL UNIQUE, record BLOB NOT NULL);
                """
            )

    def close(self) -> None:
        with self._lock:
            self._database.close()

    async def run_write(self, write: Callable[[], T]) -> T:
        """Call `write`, which uses this journal, in a thread. Overlapping calls share one transaction."""
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._queued_writes.append((write, future))
        if self._writer is None or self._writer.done():
            self._writer = asyncio.create_task(self._run_queued_writes())
        return await future

    def record_token(self, image_id: str, incarnation: bytes) -> bytes | None:
        """Make `incarnation` the token of `image_id` unless the image is known. Return its token."""
        with self._open_transaction() as database:
            database.execute("INSERT OR IGNORE INTO tokens VALUES (?, ?)", (image_id, incarnation))
            rows = database.execute("SELECT token FROM tokens WHERE image_id = ?", (image_id,)).fetchall()
        token: bytes | None = rows[0][0]
        return token

    def erase_token(self, image_id: str) -> None:
        with self._open_transaction() as database:
            database.execute("REPLACE INTO tokens VALUES (?, NULL)", (image_id,))

    def record_declaration(self, declaration: Declaration) -> None:
        """Keep `declaration`, which the summit has accepted, unless it adds no file to the recorded one."""
        image_id, recorded = declaration.object_key.object_id, self.find_declaration(declaration.object_key)
        if recorded is not None and recorded.submission_id != declaration.submission_id:
            declaration = msgspec.structs.replace(declaration, submission_id=None)
        elif recorded and not {file.name for file in declaration.files} > {
            file.name for file in recorded.files
        }:
            return
        record = msgspec.msgpack.encode(msgspec.structs.replace(declaration, clocks=None))
        with self._open_transaction() as database:
            database.execute("REPLACE INTO declarations VALUES (?, ?)", (image_id, zlib.compress(record, 1)))
            statement = "DELETE FROM declarations WHERE rowid <= last_insert_rowid() - ?"
            database.execute(statement, (_MAX_DECLARATION_COUNT,))

    def find_declaration(self, key: ObjectKey) -> Declaration | None:
        with self._open_transaction() as database:
            statement = "SELECT record FROM declarations WHERE image_id = ?"
            rows = database.execute(statement, (key.object_id,)).fetchall()
            return msgspec.msgpack.decode(zlib.decompress(rows[0][0]), type=Declaration) if rows else None

    def get_camera_id(self) -> str:
        """Return the random ID of this journal, which the first call draws."""
        with self._open_transaction() as database:
            database.execute("INSERT OR IGNORE INTO camera VALUES (0, ?)", (secrets.token_hex(16),))
            camera_id: str = database.execute("SELECT camera_id FROM camera").fetchall()[0][0]
        return camera_id

    async def _run_queued_writes(self) -> None:
        def run_transaction(writes: list[Callable[[], Any]]) -> list[Any]:
            with self._open_transaction():
                return [write() for write in writes]

        while queued := [item for item in self._queued_writes if not item[1].done()]:
            self._queued_writes = []
            try:
                results = await asyncio.to_thread(run_transaction, [write for write, _ in queued])
                for (_, future), result in zip(queued, results, strict=True):
                    if not future.done():
                        future.set_result(result)
            except Exception as error:
                for future in (future for _, future in queued if not future.done()):
                    future.set_exception(error)

    @contextlib.contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        """A nested call joins the outer transaction."""
        with self._lock, self._convert_errors():
            is_nested, self._is_in_transaction = self._is_in_transaction, True
            try:
                with contextlib.nullcontext() if is_nested else self._database:
                    yield self._database
            finally:
                self._is_in_transaction = is_nested

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except (OSError, sqlite3.Error, zlib.error) as error:
            raise PolarisError(
                f"cannot use the ingest journal {self.path}: {error}; free space on its disk or repair it, "
                "or else choose another --journal-directory and pass --resubmit for every earlier image"
            ) from error
