"""The conditions by which `polaris images`, `polaris fetch` and their API select images."""

from typing import Literal

import msgspec

from polaris_relay.gateway_api.stream import FrameType, ImageListing
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.repairs import list_remaining_losses

ProblemKind = Literal["any", "none", "failed", "no_reference", "missing", "truncated", "warning", "repaired"]


class ImageSelection(msgspec.Struct, frozen=True, omit_defaults=True):
    """An image must meet every condition that is not None. The names are those of the query parameters."""

    field: str | None = None
    band: str | None = None
    frame_type: FrameType | None = None
    min_mjd: float | None = None
    """Bounds on the middle of the exposure, as a modified Julian date in TAI. `max_mjd` is exclusive."""
    max_mjd: float | None = None
    problems: ProblemKind | None = None
    """`any` and `none` consider only the problems that cost alerts."""
    instrument: str | None = None

    @property
    def needs_batch(self) -> bool:
        """Whether only a published image can match."""
        return (self.min_mjd, self.max_mjd, self.problems) != (None, None, None)

    def matches(self, image: ImageListing) -> bool:
        labels = ((self.field, image.field), (self.band, image.band), (self.frame_type, image.frame_type))
        mjd = image.midpoint_mjd_tai
        return (
            all(expected in (None, actual) for expected, actual in labels)
            and self.instrument in (None, image.instrument)
            and (self.min_mjd is None or (mjd is not None and self.min_mjd <= mjd))
            and (self.max_mjd is None or (mjd is not None and mjd < self.max_mjd))
            and (self.problems is None or self.problems in _list_problem_kinds(image))
        )


def _list_problem_kinds(image: ImageListing) -> list[str]:
    """An image without a batch has no known outcome, so it has no kind. Nor has a withdrawn one."""
    if image.outcome is None or image.withdrawn_by or image.is_plain_withdrawal:
        return []
    kinds = [loss.status.value for loss in list_remaining_losses(image.outcome, image.repaired_statuses)]
    warnings = ["warning"] * (len(image.outcome.problems) > len(image.outcome.losses))
    if kinds:
        return [*kinds, *warnings, "any"]
    return [*warnings, "repaired" if image.repaired_statuses else "none"]


def parse_selection(values: dict[str, str]) -> ImageSelection:
    """Return the selection in the query parameters `values`. Other parameters are ignored."""
    try:
        return msgspec.convert(values, ImageSelection, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid image selection: {error}") from error
