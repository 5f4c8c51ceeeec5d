"""Removes one safeguard from each node process that has this directory on PYTHONPATH.

Python imports this module at start-up. POLARIS_CONTRAST names the variant.
"""

import os
import sys


def apply_fifo_at_main() -> None:
    """Send images in order of readout in one priority class, and never process at base."""
    from polaris_relay.custody.relay.sender import FileSender
    from polaris_relay.custody.relay.urgency import UrgencyTracker
    from polaris_relay.protocol.custody_messages import Urgency
    from polaris_relay.publication.failover import FailoverPolicy

    rank_object = UrgencyTracker.rank_object
    replace_method(
        UrgencyTracker,
        "rank_object",
        lambda *values: rank_object(*values)._replace(urgency=Urgency.UNPROCESSED),
    )
    replace_method(FileSender, "demote_object", lambda *_: None)
    replace_method(FailoverPolicy, "find_reason", lambda *_, **__: None)


def apply_no_commit() -> None:
    """Publish a site's own result at the moment when it would otherwise propose it."""
    from polaris_relay.publication.voter import Voter

    def publish_result(self, manifest, offer, now) -> None:
        if offer and self._replicas.is_active:
            self._replicator.add_batch(
                offer.create_batch(), self._commits[manifest.object_id].readout_monotonic, now
            )

    replace_method(Voter, "offer_result", publish_result)


def replace_method(owner: type, name: str, replacement: object) -> None:
    if not hasattr(owner, name):
        sys.exit(f"cannot apply the contrast: {owner.__name__} has no method {name}")
    setattr(owner, name, replacement)


if sys.orig_argv[1:4] == ["-m", "polaris_relay", "node"]:
    {"fifo-at-main": apply_fifo_at_main, "no-commit": apply_no_commit}[os.environ["POLARIS_CONTRAST"]]()
