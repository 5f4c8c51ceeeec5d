"""A ledger's HTTP reply to the retirement of a reference."""

import msgspec


class RetirementReply(msgspec.Struct, frozen=True):
    reference_id: str
    retired: bool
    accepted_image_ids: list[str] | None = None
    """Images without a batch for which this ledger has accepted or proposed a value with the reference.

    Such a value may already be committed, so it cannot be withdrawn. None from a release before 0.6.0.
    """
    pending_image_ids: list[str] = []
    """All images without a batch for which some ledger may have selected the reference."""
