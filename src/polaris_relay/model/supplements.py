"""The IDs of supplementary images, and the HTTP bodies of `polaris reprocess` and `polaris withdraw`."""

import enum
import re
from typing import Annotated

import msgspec
from blake3 import blake3

from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.manifest import MAX_FILES_PER_OBJECT, ImageManifest, Label
from polaris_relay.model.withdrawals import Withdrawal

RETRIED_STATUSES = (DetectorStatus.FAILED, DetectorStatus.NO_REFERENCE)
"""A stored detector or extension with such a status has no alerts, and can be processed again."""
LOST_FILE_REASON = "no host that answers has an intact copy of the file"
LOST_FILE_REASONS = (LOST_FILE_REASON, "the only copy of the file was lost")
"""A detector with this reason, or that of release 0.4, is owed its alerts once the file is stored again."""
LOST_REFERENCE_REASON = "no host that answers has an intact copy of the reference file"
"""A detector with this reason is owed its alerts once its reference file is stored again."""

_SUFFIX_PATTERN = re.compile(r"\+supp[1-9][0-9]*\Z")
_MAX_PREFIX_LENGTH = 116
"""Leaves room for the suffix in an image ID of 128 characters."""
_HASH_BYTES = 12


def format_supplement_id(parent_image_id: str, number: int) -> str:
    """Return the ID of supplementary image `number`, counted from 1. Every ledger derives the same ID."""
    return f"{shorten_image_id(parent_image_id, _MAX_PREFIX_LENGTH)}+supp{number}"


def get_supplement_prefix(image_id: str) -> str:
    """Return the text that precedes the suffix in the IDs of the supplementary images of one exposure."""
    if is_supplement_id(image_id):
        return image_id.rpartition("+")[0]
    return shorten_image_id(image_id, _MAX_PREFIX_LENGTH)


def shorten_image_id(image_id: str, max_length: int) -> str:
    if len(image_id) < max_length:
        return image_id
    digest = blake3(image_id.encode()).hexdigest(_HASH_BYTES)
    return image_id[: max_length - len(digest)] + digest


def is_supplement_id(image_id: str) -> bool:
    return _SUFFIX_PATTERN.search(image_id) is not None


class Comparison(msgspec.Struct, frozen=True, omit_defaults=True):
    """How a version differs from the file that holds its slot. A file that cannot be decoded does not."""

    has_other_pixels: bool = False
    """Beyond quantization, or in the shape of an image."""
    further_extensions: tuple[str, ...] = ()
    """The names of the version's images that the other file lacks."""


class WithheldAction(enum.StrEnum):
    """What an operator decides about the withheld files of an image."""

    RELEASE = "release"
    DISMISS = "dismiss"
    """They stay archived without alerts, and health stops naming them. They can still be released."""


class ReprocessRequest(msgspec.Struct, frozen=True):
    reference_id: str | None = None
    """By default the reference that the camera named, or else the newest one of the field and band."""
    pipeline_id: str | None = None
    """By default the instrument's version, or else the active one."""
    detectors: Annotated[dict[str, Label], msgspec.Meta(max_length=MAX_FILES_PER_OBJECT)] = {}
    """Detector names by file name, for late files of release 0.3.0 and for unpaired files."""
    detector_keyword: Label | None = None
    """The keyword that `detectors` were read from. Without it, no unpaired file is renamed."""
    active_pipeline_id: str | None = None
    """The summit's active version, which the ledger may not know yet."""
    withheld_action: WithheldAction | None = None
    is_selected: bool = False
    """A selection has matched the image. The request is then for the whole of its exposure, and no other."""
    first_image_id: str | None = None
    """The first supplementary image that this request has created. No file is attempted twice from it on."""


class WithdrawalRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    reason: str
    replacement: ReprocessRequest | None = None
    """If set, the withdrawing image also subtracts the withdrawn detectors again."""


class ReprocessState(enum.StrEnum):
    CREATED = "created"
    """The request has created the supplementary image."""
    PENDING = "pending"
    """The image, or an earlier supplementary image of it, has no batch yet. Repeat the request after it."""
    COMPLETE = "complete"
    """Every stored detector has its alerts, or the requested withdrawal is committed."""


class ReprocessReply(msgspec.Struct, frozen=True):
    state: ReprocessState
    image_id: str
    """The image that was created, that is pending, that is complete, or that has the withdrawal."""
    detectors: list[str] = []
    """The detectors that the created image processes."""
    withdrawal: Withdrawal | None = None
    """That of `image_id`, if it was created or satisfies a plain withdrawal."""
    superseding_id: str | None = None
    """With a COMPLETE plain withdrawal: the image whose alerts have replaced the withdrawn ones, if any."""
    has_more: bool = False
    """Whether the request needs further images after the created one. Repeat it with `first_image_id`."""
    committed_ids: list[str] = []
    """The supplementary images with a batch, from the request's `first_image_id` on."""
    sibling_ids: list[str] = []
    """Standing images that may be of the withdrawn or superseded exposure, and that the request leaves."""


def may_lack_detector_name(first: ImageManifest, file_name: str) -> bool:
    """Whether a late file without a detector may be a science file, as release 0.3.0 stored those.

    A file that a later release has added to the image `first` has no detector only if it is a sidecar.
    """
    return first.provenance is None or file_name in (*first.missing_files, *first.abandoned_files)
