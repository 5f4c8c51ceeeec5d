"""The frame headers of an upload stream, which carries files from a camera to a summit relay.

The relay sends a Reply when the stream starts, and answers each file or batch. See docs/transport.md.
"""

from typing import Annotated

import msgspec

from polaris_relay.model.identifiers import MAX_FILE_BYTES

UPLOAD_STREAM_PATH = "/v1/upload-stream"
UPLOAD_PART_BYTES = 4 * 1024**2
"""The size of every part of a file but the last."""
MAX_BATCH_FILES = 64
STREAM_VERSION = 2


class _Header(msgspec.Struct, frozen=True, array_like=True):
    pass


class FileStart(_Header, frozen=True, tag=0):
    """Its payload is the file's first part, which is empty for an empty file."""

    ticket: str
    size: Annotated[int, msgspec.Meta(ge=0, le=MAX_FILE_BYTES)]
    digest: str
    """Hexadecimal. If it is empty, the last FilePart has the digest."""


class FilePart(_Header, frozen=True, tag=1):
    digest: str = ""


class Reply(_Header, frozen=True, tag=2):
    """The HTTP status and the error message with which `PUT /v1/files` would have answered."""

    status: int = 204
    error: str = ""
    stream_version: int = 1
    """Set in the first Reply of a stream."""


class FileBatch(_Header, frozen=True, tag=3):
    """Its payload is the concatenated content of `files`."""

    files: Annotated[list[FileStart], msgspec.Meta(min_length=1, max_length=MAX_BATCH_FILES)]


class BatchReply(_Header, frozen=True, tag=4):
    replies: list[Reply]
