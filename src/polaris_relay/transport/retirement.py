"""Closes the data streams that a session no longer needs, without ending the session. Sans-I/O.

States of a stream: in use -> retired -> closed. The dialer retires a stream and writes StreamEnd. The
acceptor retires it on that frame and closes it. The dialer reads until then.
Invariant: each end closes a stream only when its own transfers on that stream are acknowledged.
"""

from collections.abc import Collection

from polaris_relay.model.errors import ProtocolError
from polaris_relay.transport.frames import Frame, StreamEnd
from polaris_relay.transport.transfer import Stream, Transfer
from polaris_relay.transport.windowed_filter import WindowedFilter

SURPLUS_TIMEOUT_S = 10.0
"""A stream is retired when neither end has required it for this long."""


class StreamRetirement:
    def __init__(self, data_streams: dict[Stream, int], transfers: Collection[Transfer]) -> None:
        """`data_streams` and `transfers` are the session's own, live collections."""
        self.streams: set[Stream] = set()
        """Retired and not yet closed."""
        self._data_streams = data_streams
        self._transfers = transfers
        self._required_filter: WindowedFilter[int] = WindowedFilter(max, SURPLUS_TIMEOUT_S)
        self._open_count = 0

    def retire_surplus(self, required_count: int, now: float) -> None:
        if len(self._data_streams) > self._open_count:
            # The demand for a new stream may have ended between two calls.
            required_count = max(required_count, len(self._data_streams))
        retained_count = self._required_filter.add_sample(required_count, now)
        for stream, unacknowledged_bytes in list(self._data_streams.items())[retained_count:]:
            if not unacknowledged_bytes:
                stream.write_frame(Frame(StreamEnd()))
                self.retire_stream(stream)
        self._open_count = len(self._data_streams)

    def retire_stream(self, stream: Stream) -> None:
        if self._data_streams.pop(stream, None) is None:
            raise ProtocolError("unexpected StreamEnd on a control stream or a retired stream")
        self.streams.add(stream)

    def close_stream(self, stream: Stream) -> bool:
        """Close `stream` and return True if it is retired and its transfers are acknowledged."""
        if stream not in self.streams or any(transfer.stream is stream for transfer in self._transfers):
            return False
        self.streams.remove(stream)
        stream.close()
        return True

    def close_streams(self) -> None:
        for stream in list(self.streams):
            self.close_stream(stream)
