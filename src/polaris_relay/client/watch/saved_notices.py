"""The files by which the watcher tells the camera what it may delete."""

import contextlib
import json
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from polaris_relay.client.watch.scanner import WatchedFile, is_unchanged
from polaris_relay.client.watch.writers import find_writable_files
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.runtime.durable import create_directory, write_atomically
from polaris_relay.runtime.local_files import LocalFile


class SavedFile(NamedTuple):
    file: WatchedFile
    digest: bytes
    """Of the bytes that two sites hold."""


def verify_files(files: list[SavedFile]) -> list[SavedFile]:
    """Return the `files` that have their digest when they are read now, and that have no writer."""

    def list_closed_files(candidates: list[SavedFile]) -> list[SavedFile]:
        writable_paths = find_writable_files(item.file.path for item in candidates)
        return [
            item for item in candidates if item.file.path not in writable_paths and is_unchanged(item.file)
        ]

    verified = []
    for item in list_closed_files(files):
        with contextlib.suppress(InvalidInputError):
            if LocalFile(item.file.path).compute_digest() == item.digest:
                verified.append(item)
    return list_closed_files(verified)


class SavedNotices:
    def __init__(self, notice_directory: Path, watched_directory: Path) -> None:
        self._directory = notice_directory.resolve()
        if self._directory.is_relative_to(watched_directory.resolve()):
            raise InvalidInputError(
                f"--saved-directory {notice_directory} is inside the watched directory {watched_directory}"
            )
        create_directory(self._directory)

    def write_notice(self, image_id: str, files: list[SavedFile]) -> None:
        """Idempotent. Other `files` of the same image, such as late or renamed ones, get another notice."""
        entries = [
            {"path": str(file.path), "size": file.size, "blake3": digest.hex()} for file, digest in files
        ]
        notice = {"image_id": image_id, "paths": [entry["path"] for entry in entries], "files": entries}
        suffix = blake3(b"".join(file.fingerprint for file, _ in files)).hexdigest(4)
        write_atomically(self._directory / f"{image_id}.{suffix}.json", json.dumps(notice).encode() + b"\n")
