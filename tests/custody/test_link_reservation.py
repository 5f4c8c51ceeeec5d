import pytest
from msgspec.structs import replace

from polaris_relay.custody.relay.link_reservation import LinkReservation
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.network import LinkEstimate, NetworkView
from tests.transport.harness import BACKUP, CONFIG, create_chunk

LARGE_CHUNK = create_chunk(0, block_count=64)


def create_reservation(site: str = "base", rate_bytes_per_s: float = 1.25e6) -> LinkReservation:
    reservation = LinkReservation(CONFIG, site)
    links = dict.fromkeys(("summit-base", BACKUP), LinkEstimate(rate_bytes_per_s, 0.15))
    reservation.handle_view(NetworkView(live_links=links))
    return reservation


def test_large_image_reserves_the_slow_link_until_its_batch_is_on_its_way() -> None:
    reservation = create_reservation()
    reservation.handle_fresh_chunk(LARGE_CHUNK, 0.0, 0.2)
    assert not reservation.is_reserved("base-relay-1")
    reservation.handle_image_resolved(LARGE_CHUNK.file.object_key, 1.0)
    for now, expected in ((1.1, True), (1.3, False)):
        reservation.handle_tick(now)
        assert reservation.is_reserved("main-relay-0") is expected


def test_reservation_ends_at_the_failover_threshold_without_a_batch() -> None:
    reservation = create_reservation()
    for now, expected in ((0.2, True), (CONFIG.cluster.failover_threshold_s, False)):
        reservation.handle_fresh_chunk(LARGE_CHUNK, 0.0, now)
        assert reservation.is_reserved("main-relay-0") is expected


@pytest.mark.parametrize(
    ("site", "rate_bytes_per_s", "block_count"),
    [("base", 125e6, 64), ("base", 1.25e6, 4), ("summit", 1.25e6, 64)],
)
def test_fast_link_small_image_or_other_site_reserves_nothing(
    site: str, rate_bytes_per_s: float, block_count: int
) -> None:
    reservation = create_reservation(site, rate_bytes_per_s)
    reservation.handle_fresh_chunk(create_chunk(0, block_count=block_count), 0.0, 0.2)
    assert not any(map(reservation.is_reserved, CONFIG.nodes))


@pytest.mark.parametrize("cadence_s", [1, 2, 3, 5, 7])
def test_frequent_images_leave_half_of_the_time_for_files(cadence_s: int) -> None:
    reservation, samples = create_reservation(), []
    for now in range(420):
        if now % cadence_s == 0:
            file = replace(LARGE_CHUNK.file, object_key=ObjectKey(ObjectKind.IMAGE, f"image-{now}"))
            reservation.handle_fresh_chunk(replace(LARGE_CHUNK, file=file), now, now)
        reservation.handle_tick(now)
        samples.append(reservation.is_reserved("main-relay-0"))
    assert 0.25 < sum(samples) / len(samples) <= 0.5
