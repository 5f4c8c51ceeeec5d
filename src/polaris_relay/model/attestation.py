"""The HTTP message with which a ledger answers `polaris attest`."""

import msgspec

ATTESTATION_PATH = "/v1/attestation"
NEW_IDS_PATH = "/v1/attestation/new-ids"


class AttestationReply(msgspec.Struct, frozen=True):
    awaited_sites: list[str]
    """The sites whose votes the ledger has never read, and for which it therefore still waits."""
