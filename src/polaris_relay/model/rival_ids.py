"""The IDs of rival images. A rival image is a sealed exposure whose ID has the batch of another exposure."""

import re

from polaris_relay.model.errors import ConflictError
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import Manifest, get_parent_id
from polaris_relay.model.supplements import is_supplement_id, shorten_image_id

_SUFFIX_PATTERN = re.compile(r"\+rival[1-9][0-9]*\Z")
_MAX_PREFIX_LENGTH = 104
"""Leaves room for the suffix, so that `format_supplement_id` never shortens the ID of a rival image."""


def format_rival_id(image_id: str, number: int) -> str:
    """Return the ID of rival image `number`, counted from 1. Every ledger derives the same ID."""
    return f"{shorten_image_id(image_id, _MAX_PREFIX_LENGTH)}+rival{number}"


def is_rival_id(image_id: str) -> bool:
    return _SUFFIX_PATTERN.search(image_id) is not None


def get_supplemented_id(manifest: Manifest) -> str | None:
    """Return the `parent_image_id` that users see: the image whose alerts `manifest` completes, if any.

    The manifest's own field names the ID under which the files are stored, which differs for a rival image.
    """
    if (parent_id := get_parent_id(manifest)) is None or not is_supplement_id(manifest.object_id):
        return None
    prefix = manifest.object_id.rpartition("+")[0]
    return prefix if is_rival_id(prefix) else parent_id


def create_rival_error(key: ObjectKey, rival_id: str) -> ConflictError:
    return ConflictError(
        f"{key} names another exposure: the uploaded files are saved and published as image {rival_id}, "
        "so do not submit them again"
    )
