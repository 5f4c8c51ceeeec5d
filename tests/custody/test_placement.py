import hashlib
from collections import Counter

import pytest

from polaris_relay.custody.placement import interleave_index, rank_positions

DETECTOR_COUNT = 189


@pytest.mark.parametrize("relay_count", [1, 2, 3, 4, 8, 12, 16, 17, 20, 32, 64])
def test_detectors_spread_evenly_and_only_a_new_relay_gains_files(relay_count):
    rankings = [rank_positions(index, relay_count) for index in range(DETECTOR_COUNT)]
    assert all(sorted(ranking) == list(range(relay_count)) for ranking in rankings)
    assert max(Counter(ranking[0] for ranking in rankings).values()) < DETECTOR_COUNT / relay_count + 2
    for index, ranking in enumerate(rankings):
        assert rank_positions(index, relay_count + 1)[0] in (ranking[0], relay_count)


def test_files_of_a_dead_relay_spread_over_all_others():
    rankings = [rank_positions(index, 8) for index in range(DETECTOR_COUNT)]
    successors = Counter(ranking[1] for ranking in rankings if ranking[0] == 3)
    assert len(successors) == 7
    assert max(successors.values()) <= 4


@pytest.mark.parametrize(
    ("relay_count", "expected_digest"), [(2, "7ce6cd8dd6d9"), (7, "5035de918b9e"), (16, "313e11c478ac")]
)
def test_an_upgrade_moves_no_file_at_a_site_of_up_to_16_relays(relay_count, expected_digest):
    rankings = [rank_positions(index, relay_count) for index in range(20_000)]
    assert hashlib.sha256(repr(rankings).encode()).hexdigest()[:12] == expected_digest


@pytest.mark.parametrize("relay_count", [4, 8, 16, 19])
def test_each_source_relay_spreads_an_even_share_over_several_peers(relay_count):
    pairs = [
        (rank_positions(interleave_index(index), relay_count)[0], rank_positions(index, relay_count)[0])
        for index in range(DETECTOR_COUNT)
    ]
    even_share = DETECTOR_COUNT / relay_count
    assert max(Counter(sender for sender, _ in pairs).values()) < even_share + 2.5
    assert max(Counter(pairs).values()) < 0.4 * even_share
