"""Memory that the processes of one node share."""

import ctypes
import os
import sys
import tempfile

_MFD_CLOEXEC = 1


def create_memory_file() -> int:
    """Return the descriptor of a file that takes memory only when written, and ends with its last holder."""
    if sys.platform == "linux":
        # A Python built against an old glibc, such as conda's, has no os.memfd_create.
        descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(b"polaris-shared", _MFD_CLOEXEC)
        if descriptor < 0:
            raise OSError(ctypes.get_errno(), f"memfd_create failed: {os.strerror(ctypes.get_errno())}")
        return descriptor
    with tempfile.TemporaryFile() as file:
        return os.dup(file.fileno())
