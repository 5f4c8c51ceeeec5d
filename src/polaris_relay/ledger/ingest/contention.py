"""Decides whether a request that names only an ID may come from a client of another exposure.

Invariants:
- A submission that loses an image ID is closed only after a manifest has recorded its `Contention`. Every
  replica therefore gives the same answer, also after a restart or the loss of its disk.
- A single host gets no confirmation of its last file, and no plan that lists every file, while another
  submission may be sealed first. It therefore waits for a milestone only after it has won.
- Any other client that compares no digests gets a plan only once a majority of the replicas has its
  submission. A wait without digests gets a milestone only from the state of a majority, which thus has it.
"""

from collections.abc import Iterable

from polaris_relay.ledger.ingest.contents import ObjectContents
from polaris_relay.ledger.ingest.submission import Submission, convert_contents
from polaris_relay.model.manifest import Contention


def _is_covered(submission: Submission, other: Submission) -> bool:
    """Return whether the milestones of `other` apply to the clients of `submission`."""
    if not submission.files.items() <= other.files.items():
        return False
    provenance, other_provenance = submission.provenance, other.provenance
    if provenance is None or other_provenance is None or submission.is_same_exposure(other):
        return True
    if provenance.has_other_files(other_provenance):
        return False
    if submission.files:  # Two exposures can have equal sidecars.
        return any(submission.assignments[name].detector for name in submission.files)
    if submission.exposure.readout_time > other.exposure.readout_time:
        return False
    # The camera has replaced its own declaration before any upload.
    return provenance.camera_id is not None and provenance.camera_id == other_provenance.camera_id


def compute_contention(
    submissions: Iterable[Submission], leading: Submission | None, contents: ObjectContents
) -> Contention:
    """Return the contention of those `submissions` whose files the milestones of the ID do not cover."""
    if not (others := [item for item in submissions if item is not leading]):
        return Contention.NONE
    winner = leading or convert_contents(contents)
    exposures = [winner, *map(convert_contents, contents.list_complete_rivals())]
    levels = (
        Contention.SINGLE_HOST if item.is_single_host and not item.abandoned_names else Contention.MULTI_HOST
        for item in others
        if not item.is_same_exposure(winner) and not any(_is_covered(item, other) for other in exposures)
    )
    return max(levels, default=Contention.NONE)
