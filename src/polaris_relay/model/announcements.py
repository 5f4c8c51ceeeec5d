"""The bodies of `POST /v1/announcements`, by which a camera names its next field before the readout."""

import msgspec

from polaris_relay.model.manifest import Label

ANNOUNCEMENTS_PATH = "/v1/announcements"


class Announcement(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The labels that the image will have. They select a reference as those of a declaration do."""

    field: Label | None = None
    band: Label | None = None
    instrument: Label | None = None
    reference_id: Label | None = None


class AnnouncementReply(msgspec.Struct, frozen=True):
    reference_id: str | None
    """The reference that the workers prepare. None if no reference matches."""
