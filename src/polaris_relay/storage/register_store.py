"""A voter's promises and accepted proposals, for the images whose commit is in progress.

Registers are read from disk only at start. A corrupt one is dropped: that is a disk loss, which the recovery
that follows every start repairs.
"""

import logging
from collections.abc import Mapping
from pathlib import Path
from typing import Protocol

from polaris_relay.model.errors import CorruptDataError, RetryableError
from polaris_relay.model.publication_messages import Register
from polaris_relay.model.records import decode_record, encode_record
from polaris_relay.storage.database import Database

logger = logging.getLogger(__name__)

_SCHEMA_VERSION = 1
_SCHEMA = "CREATE TABLE registers (image_id TEXT PRIMARY KEY, record BLOB NOT NULL)"


class RegisterStore(Protocol):
    @property
    def registers(self) -> Mapping[str, Register]:
        """By image ID, including uncommitted writes."""

    def put_register(self, register: Register) -> None: ...

    def delete_register(self, image_id: str) -> None: ...

    def commit(self) -> None:
        """Make the writes durable. After a RetryableError they stay pending, and no vote may be sent.

        A failure cancels the deletions, because the batch that replaces a register can rot before a retry.
        """


class FileRegisterStore:
    """The RegisterStore in the data directory `directory`. Not thread-safe."""

    def __init__(self, directory: Path) -> None:
        self._database = Database(directory / "registers.sqlite", _SCHEMA, _SCHEMA_VERSION)
        self._changed_ids: set[str] = set()
        self._deleted: dict[str, Register] = {}
        self.registers: dict[str, Register] = {}
        for row_id, record in self._database.query("SELECT rowid, CAST(record AS BLOB) FROM registers"):
            try:
                register = decode_record(record, Register)
                self.registers[register.image_id] = register
            except CorruptDataError as error:
                logger.error("dropping corrupt register: row_id=%d: %s", row_id, error)
                self._database.write("DELETE FROM registers WHERE rowid = ?", (row_id,))

    def put_register(self, register: Register) -> None:
        self.registers[register.image_id] = register
        self._changed_ids.add(register.image_id)

    def delete_register(self, image_id: str) -> None:
        self._deleted[image_id] = self.registers.pop(image_id)
        self._changed_ids.add(image_id)

    def commit(self) -> None:
        deleted, self._deleted = self._deleted, {}
        try:
            self._write_changes()
        except RetryableError:
            for image_id, register in deleted.items():
                self.put_register(self.registers.get(image_id, register))
            raise

    def _write_changes(self) -> None:
        # Retry a failed transaction first, so that a full disk does not accumulate copies of a register.
        self._database.commit()
        for image_id in self._changed_ids:
            if image_id in self.registers:
                row = image_id, encode_record(self.registers[image_id])
                self._database.write("INSERT OR REPLACE INTO registers VALUES (?, ?)", row)
            else:
                self._database.write("DELETE FROM registers WHERE image_id = ?", (image_id,))
        self._changed_ids.clear()
        self._database.commit()

    def close(self) -> None:
        self._database.close()
