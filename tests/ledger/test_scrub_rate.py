from unittest.mock import MagicMock

from polaris_relay.ledger.verification import SCRUB_PASS_INTERVAL_S, Scrubber
from polaris_relay.model.sequence import SequenceNumber, SequenceSet


def test_time_of_a_verification_counts_toward_its_interval():
    context, verifier = MagicMock(start_time=-SCRUB_PASS_INTERVAL_S), MagicMock()
    context.placement.list_relays.return_value = ["relay"]
    context.config.settings.scrub_mb_per_s = 1
    context.sets.unscrubbed = SequenceSet.from_numbers([SequenceNumber(1, 0), SequenceNumber(1, 1)])
    scrubber = Scrubber(context, MagicMock(), MagicMock(), verifier)
    scrubber.handle_tick(0.0, is_throttled=False)
    callback = verifier.start_verification.call_args.args[1]
    callback(MagicMock(file_count=1, report=MagicMock(verified_bytes=10e6)), 4.0)
    for now, expected_count in ((9.9, 1), (10.0, 2)):
        scrubber.handle_tick(now, is_throttled=False)
        assert verifier.start_verification.call_count == expected_count
