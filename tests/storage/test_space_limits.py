"""The order of the limits of free space, for each role and size of a site."""

import itertools

import pytest

from polaris_relay.config.cluster import SiteRole
from polaris_relay.storage import space


@pytest.mark.parametrize("role", SiteRole)
@pytest.mark.parametrize("has_evictions", [False, True])
def test_space_limits_have_one_order(role, has_evictions):
    essential = space.get_copy_limits(role, is_essential=True, has_evictions=has_evictions)
    inessential = space.get_copy_limits(role, is_essential=False, has_evictions=has_evictions)
    chains = [
        [
            space.RESERVE_LIMIT,
            space.BULK_LIMIT,
            space.EVICTION_LIMIT,
            space.OFFLOAD_LIMIT,
            space.REFILL_LIMIT,
        ],
        [space.EVICTION_LIMIT, inessential.release, inessential.addition],
        [space.BULK_LIMIT, essential.release, essential.addition],
    ]
    if role is SiteRole.SOURCE:
        chains.append([essential.addition, space.EVICTION_LIMIT])
    else:
        chains.append([space.EVICTION_LIMIT, essential.release])
    if has_evictions:
        chains.append([space.REFILL_LIMIT, inessential.release])
    for relay_count, exponent in itertools.product([1, 2, 8, 32], range(12, 31)):
        capacity_bytes = int(10 ** (exponent / 2))

        def compute_free_bytes(limit, relay_count=relay_count, capacity_bytes=capacity_bytes):
            burst_bytes = limit.compute_burst_bytes(role, [capacity_bytes] * relay_count)
            return relay_count * limit.compute_relay_bytes(capacity_bytes) + burst_bytes

        for chain in chains:
            sizes = list(map(compute_free_bytes, chain))
            assert sizes == sorted(set(sizes)) and sizes[-1] < relay_count * capacity_bytes
        assert compute_free_bytes(essential.release) <= compute_free_bytes(inessential.release)


def test_space_for_a_burst_fits_on_the_smallest_relay():
    assert space.EVICTION_LIMIT.compute_burst_bytes(SiteRole.SOURCE, [10**10, 10**13]) / 2 == 10**10 / 4
