"""The text messages of the WebSocket at `gateway_api.stream.STANDBY_PATHS`."""

import msgspec

from polaris_relay.model.errors import InvalidInputError

ACTIVE_PARAMETER = "active"
"""With the value "true", the WebSocket begins with the stream instead of announcements."""
STANDBY_INTERVAL_S = 5.0
"""An idle standby connection carries an Announcement this often."""
SLOW_HEARTBEAT_INTERVAL_S = 7.0
"""The longest time between two heartbeats of any stream, except inside a batch."""


class Announcement(msgspec.Struct, frozen=True):
    is_current: bool
    image_ids: list[str]
    """Fresh batches that this gateway has held for some time, and that a working gateway has delivered."""
    delivery_delay_s: float = 0.0
    """As in the reply of STATUS_PATH."""
    return_after_s: int = 0
    """A client whose own gateway works should not move here for this long."""
    activation_count: int | None = None
    """The streams that this connection has carried. Release 0.6.0 omits it, and accepts only Activate."""
    is_paused: bool = False
    """Batches are so frequent that only the periodic message has IDs, until the client sends StandBy."""


class Activate(msgspec.Struct, frozen=True):
    """Starts the Avro stream from `cursor`, in binary messages. The message is the bare cursor."""

    cursor: str


class StandBy(msgspec.Struct, frozen=True, tag="stand_by", tag_field="command"):
    """Ends the stream, even inside a batch. The gateway then announces the batches that `cursor` lacks.

    On a standby connection it ends a pause, and states that the client will end later ones too.
    """

    cursor: str


class SetHeartbeats(msgspec.Struct, frozen=True, tag="set_heartbeats", tag_field="command"):
    """A stream whose failure another gateway's announcements would reveal needs only slow heartbeats."""

    is_slow: bool


Command = Activate | StandBy | SetHeartbeats
_DECODER: msgspec.json.Decoder[StandBy | SetHeartbeats] = msgspec.json.Decoder(StandBy | SetHeartbeats)


def encode_command(command: Command) -> str:
    return command.cursor if isinstance(command, Activate) else msgspec.json.encode(command).decode()


def decode_command(text: str) -> Command:
    try:
        return _DECODER.decode(text) if text.startswith("{") else Activate(text)
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"invalid command {text[:80]!r}: {error}") from error
