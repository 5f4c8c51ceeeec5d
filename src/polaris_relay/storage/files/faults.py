"""The recent storage errors of a file store, which its relay reports to the ledgers."""

import threading

from cachetools import TTLCache

from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.shares import StorageFault

_MAX_FAULT_COUNT = 16
_MAX_CAUSE_LENGTH = 500
_FAULT_LIFETIME_S = 120.0
"""A ledger retries a missing file more often than this, so only an error that has stopped expires."""


class FaultLog:
    """Thread-safe."""

    def __init__(self) -> None:
        self._faults: TTLCache[tuple[ObjectKey, str | None], StorageFault] = TTLCache(
            _MAX_FAULT_COUNT, _FAULT_LIFETIME_S
        )
        self._mutex = threading.Lock()

    def record_fault(self, key: ObjectKey, file_name: str | None, error: Exception) -> StorageFault:
        fault = StorageFault(key, file_name, str(error)[:_MAX_CAUSE_LENGTH])
        with self._mutex:
            self._faults[key, file_name] = fault
        return fault

    def clear_faults(self, key: ObjectKey, file_names: set[str | None]) -> None:
        """Forget the errors of these files of an object, which have just been accessed successfully."""
        with self._mutex:
            for fault in list(self._faults.values()):
                if fault.object_key == key and fault.file_name in file_names:
                    self._faults.pop((key, fault.file_name), None)

    def list_faults(self) -> tuple[StorageFault, ...]:
        with self._mutex:
            return tuple(self._faults.values())
