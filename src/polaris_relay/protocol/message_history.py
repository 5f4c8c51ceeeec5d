"""The last messages that this process has received, which a crash report lists."""

import functools
import time
from collections import deque
from collections.abc import Iterable

from polaris_relay.protocol.network import Envelope, Message

MAX_HISTORY_LENGTH = 64
_SUBJECT_FIELDS = ("image_id", "object_key", "file", "sequence")

# An entry does not keep its message, whose payload may be large.
_history: deque[tuple[float, str, type[Message], Iterable[object]]] = deque(maxlen=MAX_HISTORY_LENGTH)


@functools.cache
def _list_subject_fields(message_type: type[Message]) -> list[str]:
    return [name for name in _SUBJECT_FIELDS if name in message_type.__struct_fields__]


def record_message(envelope: Envelope) -> None:
    if not (message := envelope.message).is_heartbeat:
        names = _list_subject_fields(message_type := type(message))
        subjects = [getattr(message, name) for name in names] if names else ()
        _history.append((time.monotonic(), envelope.source, message_type, subjects))


def format_history() -> list[str]:
    """Return one line for each message, oldest first. Any thread may call this."""
    now = time.monotonic()
    return [
        " ".join(
            [f"age_s={now - received_time:.3f} source={source}", message_type.__name__, *map(str, subjects)]
        )
        for received_time, source, message_type, subjects in _history.copy()
    ]
