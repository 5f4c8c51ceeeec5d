"""Memory that the processes of one node share."""

import os
import tempfile


def create_memory_file() -> int:
    """Return the descriptor of a file that takes memory only when written, and ends with its last holder."""
    if hasattr(os, "memfd_create"):
        return os.memfd_create("polaris-shared")
    with tempfile.TemporaryFile() as file:
        return os.dup(file.fileno())
