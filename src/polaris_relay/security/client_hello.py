"""Reads the extensions of a TLS ClientHello (RFC 8446, section 4.1.2), which `ssl` hides."""

SUPPORTED_GROUPS, PRE_SHARED_KEY = 10, 41
_SESSION_ID_OFFSET = 43
"""After the record header, the message header, the version and the random value."""
_MAX_EXTENSION_COUNT = 64


def find_extension(record: bytes, extension_type: int) -> bytes | None:
    """Return the extension's data, or None. `record` may be truncated or invalid: nothing is verified."""
    offset = _SESSION_ID_OFFSET
    for length_size in (1, 2, 1):  # The session ID, the cipher suites and the compression methods.
        offset += length_size + int.from_bytes(record[offset : offset + length_size])
    offset += 2
    for _ in range(_MAX_EXTENSION_COUNT):
        if offset + 4 > len(record):
            break
        end = offset + 4 + int.from_bytes(record[offset + 2 : offset + 4])
        if int.from_bytes(record[offset : offset + 2]) == extension_type:
            return record[offset + 4 : end]
        offset = end
    return None
