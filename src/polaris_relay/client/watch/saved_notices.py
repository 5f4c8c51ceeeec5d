"""The files by which the watcher tells the camera what it may delete."""

import contextlib
import json
import os
from pathlib import Path

from blake3 import blake3

from polaris_relay.client.watch.journal import PendingFile
from polaris_relay.client.watch.scanner import has_fingerprint
from polaris_relay.client.watch.writers import find_writable_files
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.runtime.durable import create_directory, write_atomically
from polaris_relay.runtime.local_files import LocalFile


def verify_files(files: list[PendingFile]) -> list[PendingFile]:
    """Return the `files` that have their digest when they are read now, and that have no writer."""

    def list_closed_files(candidates: list[PendingFile]) -> list[PendingFile]:
        writable_paths = find_writable_files(file.local_path for file in candidates)
        closed_files = (file for file in candidates if file.local_path not in writable_paths)
        return [file for file in closed_files if has_fingerprint(file.path, file.fingerprint)]

    verified = []
    for file in list_closed_files(files):
        with contextlib.suppress(InvalidInputError):
            if LocalFile(file.local_path).compute_digest() == file.digest:
                verified.append(file)
    return list_closed_files(verified)


class SavedNotices:
    def __init__(self, notice_directory: Path, watched_directory: Path) -> None:
        self._directory = notice_directory.resolve()
        if self._directory.is_relative_to(watched_directory.resolve()):
            raise InvalidInputError(
                f"--saved-directory {notice_directory} is inside the watched directory {watched_directory}"
            )
        create_directory(self._directory)

    def write_notice(self, image_id: str, files: list[PendingFile]) -> None:
        """Idempotent. Other `files` of the same image, such as late or renamed ones, get another notice."""
        entries = [
            {"path": os.fsdecode(file.path), "size": file.size, "blake3": file.digest.hex()} for file in files
        ]
        notice = {"image_id": image_id, "paths": [entry["path"] for entry in entries], "files": entries}
        suffix = blake3(b"".join(file.fingerprint for file in files)).hexdigest(4)
        write_atomically(self._directory / f"{image_id}.{suffix}.json", json.dumps(notice).encode() + b"\n")
