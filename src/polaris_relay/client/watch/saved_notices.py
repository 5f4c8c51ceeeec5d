"""The files by which the watcher tells the camera what it may delete."""

import json
import os
from pathlib import Path

from polaris_relay.client.watch.journal import PendingFile, PendingImage
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.runtime.durable import create_directory, write_atomically


class SavedNotices:
    def __init__(self, notice_directory: Path, watched_directory: Path) -> None:
        self._directory = notice_directory.resolve()
        if self._directory.is_relative_to(watched_directory.resolve()):
            raise InvalidInputError(
                f"--saved-directory {notice_directory} is inside the watched directory {watched_directory}"
            )
        create_directory(self._directory)

    def write_notice(self, image: PendingImage, files: list[PendingFile]) -> None:
        """Idempotent. An image has one notice for each submission, so its late files get another."""
        notice = {"image_id": image.image_id, "paths": [os.fsdecode(file.path) for file in files]}
        path = self._directory / f"{image.image_id}.{image.submission_id[:8]}.json"
        write_atomically(path, json.dumps(notice).encode() + b"\n")
