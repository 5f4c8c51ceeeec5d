"""Turns any path that a file system allows into a valid image ID or file name."""

import contextlib
import hashlib
import itertools
import os
import re
import tempfile
import urllib.parse
from collections.abc import Collection, Iterator
from pathlib import Path

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import MAX_FILE_NAME_BYTES, validate_file_name

_MAX_IMAGE_ID_LENGTH = 110
"""Leaves room for the suffixes "+truncated", "+N" and "+suppN"."""


def _shorten_text(text: str, max_length: int) -> str:
    """The checksum keeps different texts different."""
    if len(text) <= max_length:
        return text
    return f"{text[: max_length - 9]}_{hashlib.sha256(text.encode()).hexdigest()[:8]}"


def create_image_id(name: str) -> str:
    image_id = re.sub(r"[^A-Za-z0-9._+-]|\+(?=supp|rival)", "_", name)
    return _shorten_text(image_id if image_id[:1].isalnum() else f"image{image_id}", _MAX_IMAGE_ID_LENGTH)


def name_files(
    paths: list[Path], directory: Path, taken_names: Collection[str] = (), missing_names: Collection[str] = ()
) -> dict[str, Path]:
    """Return `paths` by distinct, valid names: their own if possible, else percent-encoded ones.

    Late files get one of their image's `missing_names` if possible, and otherwise none of its `taken_names`.
    """
    names: dict[str, Path] = {}
    unusable_names = set(taken_names).difference(missing_names)
    for path in paths:
        relative_name = str(path.relative_to(directory))
        own_names = (
            [relative_name] if _encode_name(relative_name) in missing_names else [path.name, relative_name]
        )
        # The relative path of a top-level file is its name, and an encoded name can be that of another file.
        numbered_names = (f"{number}_{path.name}" for number in itertools.count(2))
        candidates = map(_encode_name, itertools.chain(own_names, numbered_names))
        names[next(name for name in candidates if name not in names and name not in unusable_names)] = path
    return names


def _encode_name(name: str) -> str:
    try:
        validate_file_name(name)
    except InvalidInputError:
        return _shorten_text(urllib.parse.quote(os.fsencode(name), safe=""), MAX_FILE_NAME_BYTES)
    return name


@contextlib.contextmanager
def link_files(paths_by_name: dict[str, Path]) -> Iterator[list[Path]]:
    """Yield a path with the given name for each file: its own, or a temporary symbolic link."""
    with contextlib.ExitStack() as stack:
        paths = []
        for name, path in paths_by_name.items():
            if name != path.name:
                link = Path(stack.enter_context(tempfile.TemporaryDirectory()), name)
                link.symlink_to(path)
                path = link
            paths.append(path)
        yield paths
