"""The exposures of one image ID: its own, and each released one whose files have reused its key."""

from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from polaris_relay.model.errors import ConflictError
from polaris_relay.model.file_origin import FileOrigin
from polaris_relay.model.manifest import (
    BatchManifest,
    Exposure,
    ImageManifest,
    ReferenceManifest,
    ReferenceSelection,
    get_exposure_index,
)

_EQUAL_TIME_TOLERANCE_S = 0.002
"""Listings round readout times to 1 ms."""


class ExposureKey(NamedTuple):
    """Equal for the batches of one ID exactly if they are of one exposure."""

    readout_time: float
    field: str | None
    band: str | None
    exposure_index: int


def get_exposure_key(manifest: BatchManifest) -> ExposureKey:
    exposure = manifest.exposure
    return ExposureKey(exposure.readout_time, exposure.field, exposure.band, get_exposure_index(manifest))


def create_exposure_key(origin: FileOrigin, earlier_keys: list[ExposureKey]) -> ExposureKey:
    """Return the key of a released exposure without a batch. `earlier_keys` starts with the image's own."""
    readout_time = origin.readout_time or earlier_keys[0].readout_time
    equal = (key for key in earlier_keys if abs(key.readout_time - readout_time) < _EQUAL_TIME_TOLERANCE_S)
    index = max((key.exposure_index + 1 for key in equal), default=0)
    return ExposureKey(readout_time, origin.field, origin.band, index)


def describe_released_exposure(image: ImageManifest, key: ExposureKey) -> ImageManifest:
    """Return `image` with the labels of `key`. A named reference serves only the image's field and band."""
    exposure = replace(image.exposure, field=key.field, band=key.band, readout_time=key.readout_time)
    is_named = image.reference_selection is ReferenceSelection.NAMED
    is_inherited = is_named and not exposure.has_other_labels(image.exposure)
    return replace(image, exposure=exposure, reference_id=image.reference_id if is_inherited else None)


def _format_labels(exposure: Exposure) -> str:
    return f"instrument={exposure.instrument!r} field={exposure.field!r} band={exposure.band!r}"


def check_reference_labels(
    name: str, exposure: Exposure, reference: ReferenceManifest, first_references: Iterable[Exposure] = ()
) -> None:
    """Raise ConflictError unless `reference` fits `exposure`, or has the labels of its first reference."""
    labels = _format_labels(reference.exposure)
    if exposure.has_other_labels(reference.exposure) and labels not in map(_format_labels, first_references):
        raise ConflictError(
            f"reference {reference.object_id} has {labels}, but {name} has {_format_labels(exposure)}: "
            "name another reference, or narrow the selection"
        )
