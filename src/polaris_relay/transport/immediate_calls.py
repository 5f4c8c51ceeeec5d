"""Socket calls that never block, and therefore keep the interpreter lock.

The `socket` module releases the lock around every call. Behind a relay's busy threads, the event loop then
waits far longer to get it back than the call took. See journal/decisions/encrypted-streams.md.
"""

import ctypes
import os
import select
import socket

from polaris_relay.runtime.framing import Buffer

_libc = ctypes.PyDLL(None, use_errno=True)
for _function in (_libc.send, _libc.recv):
    _function.argtypes = (ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)
    _function.restype = ctypes.c_ssize_t
_libc.poll.argtypes = (ctypes.c_void_p, ctypes.c_ulong, ctypes.c_int)
_DONT_WAIT = int(socket.MSG_DONTWAIT)


class _PollRequest(ctypes.Structure):
    _fields_ = (("fd", ctypes.c_int), ("events", ctypes.c_short), ("revents", ctypes.c_short))


def send_immediately(connection: socket.socket, buffer: Buffer) -> int:
    """Like `socket.send` with MSG_DONTWAIT, but returns 0 after an error.

    `buffer` must be bytes or writable, and not empty.
    """
    pointer = buffer if isinstance(buffer, bytes) else _get_pointer(buffer)
    sent_bytes: int = _libc.send(connection.fileno(), pointer, len(buffer), _DONT_WAIT)
    return max(sent_bytes, 0)


def receive_immediately(connection: socket.socket, buffer: memoryview) -> int:
    """Like `socket.recv_into` with MSG_DONTWAIT. `buffer` must not be empty."""
    return _check_result(_libc.recv(connection.fileno(), _get_pointer(buffer), len(buffer), _DONT_WAIT))


def is_writable(connection: socket.socket) -> bool:
    return bool(_libc.poll(ctypes.byref(_PollRequest(connection.fileno(), select.POLLOUT)), 1, 0) > 0)


def _get_pointer(buffer: bytearray | memoryview) -> object:
    return ctypes.byref(ctypes.c_char.from_buffer(buffer))


def _check_result(result: int) -> int:
    if result < 0:
        raise OSError(error_number := ctypes.get_errno(), os.strerror(error_number))
    return result
