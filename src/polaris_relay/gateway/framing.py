"""The framing of the bytes that a stream writes directly to its transport."""

import struct

_FINAL_TEXT, _FINAL_BINARY = 0x81, 0x82
"""The first byte of an unfragmented WebSocket frame (RFC 6455, section 5.2)."""


def encode_http_chunk(data: bytes) -> bytes:
    return b"%x\r\n%b\r\n" % (len(data), data)


def encode_binary_frame(data: bytes) -> bytes:
    return _encode_frame_header(_FINAL_BINARY, len(data)) + data


def encode_text_frame(data: bytes) -> bytes:
    return _encode_frame_header(_FINAL_TEXT, len(data)) + data


def _encode_frame_header(first_byte: int, size: int) -> bytes:
    if size < 126:
        return bytes((first_byte, size))
    return (
        struct.pack("!BBH", first_byte, 126, size)
        if size < 2**16
        else struct.pack("!BBQ", first_byte, 127, size)
    )
