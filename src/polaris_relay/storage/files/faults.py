"""The recent storage errors of a file store, which its relay reports to the ledgers."""

import threading
from typing import NamedTuple

from cachetools import TTLCache

from polaris_relay.model.errors import StorageFullError
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.shares import StorageFault
from polaris_relay.runtime.durable import convert_os_error

_MAX_FAULT_COUNT = 16
_MAX_CAUSE_LENGTH = 500
_FAULT_LIFETIME_S = 120.0
"""A ledger retries a missing file more often than this, so only an error that has stopped expires."""


class _Record(NamedTuple):
    fault: StorageFault
    is_disk_full: bool


class FaultLog:
    """Thread-safe."""

    def __init__(self) -> None:
        self._faults: TTLCache[tuple[ObjectKey, str | None], _Record] = TTLCache(
            _MAX_FAULT_COUNT, _FAULT_LIFETIME_S
        )
        self._mutex = threading.Lock()

    def record_fault(self, key: ObjectKey, file_name: str | None, error: Exception) -> StorageFault:
        fault = StorageFault(key, file_name, str(error)[:_MAX_CAUSE_LENGTH])
        is_disk_full = isinstance(
            convert_os_error(error, key) if isinstance(error, OSError) else error, StorageFullError
        )
        with self._mutex:
            self._faults[key, file_name] = _Record(fault, is_disk_full)
        return fault

    def clear_faults(self, key: ObjectKey, file_names: set[str | None]) -> None:
        """Clear the errors of these files of an object, which have just been accessed successfully."""
        with self._mutex:
            for fault, _ in list(self._faults.values()):
                if fault.object_key == key and fault.file_name in file_names:
                    self._faults.pop((key, fault.file_name), None)

    def clear_disk_full_faults(self) -> None:
        """Clear the errors that a full disk caused. No access to their files may follow to clear them."""
        with self._mutex:
            for key, record in list(self._faults.items()):
                if record.is_disk_full:
                    self._faults.pop(key, None)

    def list_faults(self) -> tuple[StorageFault, ...]:
        with self._mutex:
            return tuple(record.fault for record in self._faults.values())
