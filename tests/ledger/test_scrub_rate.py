from unittest.mock import MagicMock

import pytest

from polaris_relay.ledger.verification import SCRUB_PASS_INTERVAL_S, Scrubber
from polaris_relay.model.sequence import SequenceNumber, SequenceSet


@pytest.mark.parametrize(
    ("scrub_mb_per_s", "file_count", "verified_bytes", "expected_interval_s"),
    [(1, 1, 10e6, 10.0), (60, 189, 60e6, 1.0)],
    ids=["one file", "stand-in frame on three relays"],
)
def test_time_of_a_verification_counts_toward_its_interval(
    scrub_mb_per_s, file_count, verified_bytes, expected_interval_s
):
    context, verifier = MagicMock(start_time=-SCRUB_PASS_INTERVAL_S, period_s=0.5), MagicMock()
    context.placement.list_relays.return_value = ["relay"]
    context.config.settings.scrub_mb_per_s = scrub_mb_per_s
    context.sets.unscrubbed = SequenceSet.from_numbers([SequenceNumber(1, 0), SequenceNumber(1, 1)])
    manifests = MagicMock()
    manifests.get_manifest.return_value = MagicMock(total_bytes=verified_bytes, entries=range(file_count))
    scrubber = Scrubber(context, manifests, MagicMock(), verifier)
    scrubber.handle_tick(0.0, is_throttled=False)
    callback = verifier.start_verification.call_args.args[1]
    callback(
        MagicMock(file_count=file_count, report=MagicMock(verified_bytes=verified_bytes)),
        0.4 * expected_interval_s,
    )
    for now, expected_count in ((0.99 * expected_interval_s, 1), (expected_interval_s, 2)):
        scrubber.handle_tick(now, is_throttled=False)
        assert verifier.start_verification.call_count == expected_count
