"""Messages with which a new ledger joins its site. `protocol.admission` has the rules."""

from polaris_relay.protocol.network import Message


class AdmissionRequest(Message, frozen=True):
    """From a ledger that has never run, repeated: refuse the predecessors of these ledgers from now on."""

    generations: dict[str, int]
    """The generation of each replaced ledger at the sender's site."""


class AdmissionReply(Message, frozen=True):
    generations: dict[str, int]
    """The generations at the requester's site that the sender enforces durably."""
    is_admitted: bool
    """Whether the sender itself has been admitted. It is never read, but release 0.6.0 requires it."""
