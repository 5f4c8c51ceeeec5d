"""The last messages that this process has received, which a crash report lists."""

import time
from collections import deque

from polaris_relay.protocol.network import Envelope

MAX_HISTORY_LENGTH = 64
_SUBJECT_FIELDS = ("image_id", "object_key", "file", "sequence")

# An entry does not keep its message, whose payload may be large.
_history: deque[tuple[float, str, str, list[object]]] = deque(maxlen=MAX_HISTORY_LENGTH)


def record_message(envelope: Envelope) -> None:
    if not (message := envelope.message).is_heartbeat:
        subjects = [getattr(message, name) for name in _SUBJECT_FIELDS if name in message.__struct_fields__]
        _history.append((time.monotonic(), envelope.source, type(message).__name__, subjects))


def format_history() -> list[str]:
    """Return one line for each message, oldest first. Any thread may call this."""
    now = time.monotonic()
    return [
        " ".join([f"age_s={now - received_time:.3f} source={source}", type_name, *map(str, subjects)])
        for received_time, source, type_name, subjects in _history.copy()
    ]
