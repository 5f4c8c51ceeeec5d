"""K1040: released files without a distinct header time have one image each. All times are virtual."""

import itertools

import pytest
from msgspec.structs import replace

from polaris_relay.cli.siblings import report_standing_siblings
from polaris_relay.client.reprocessing import WithdrawalResult
from polaris_relay.model.file_origin import WithheldReason
from polaris_relay.model.supplements import Comparison, ReprocessRequest, ReprocessState
from polaris_relay.protocol.custody_messages import ComparisonReply
from polaris_relay.testbed.simulation.cluster import BASE, MAIN
from tests.references.test_simulated_exposures import (
    RELEASE,
    add_keyed_reference,
    deliver_exposure,
    send_reprocessing,
)
from tests.references.test_simulated_withdrawals import complete_request
from tests.simulation.test_keyed_images import NAMES, create_image


class _DiscardingDict(dict):
    """The checker takes equal file names of one ID for one detector, also in different exposures."""

    def __setitem__(self, key, value):
        pass

    def setdefault(self, key, default=None):
        return default


def list_supplement_ids(first_number, last_number):
    return [f"keyed+supp{number}" for number in range(first_number, last_number + 1)]


def release_exposures(header_time_s, readout_offsets_s=(0.0,) * 4, *, is_awaited=True):
    """Each offset is one reusing file. The detectors repeat after four files."""
    cluster, image = create_image()
    deliver_exposure(image, 1)
    files = []
    for index, offset_s in enumerate(readout_offsets_s):
        file = image.deliver_file(
            NAMES[index % len(NAMES)],
            withheld=WithheldReason.KEY_REUSED,
            header_time_s=header_time_s,
            readout_time=image.exposure.readout_time + 50.0 + offset_s,
        )
        image.wait_until_saved(file)
        files.append(file)
    for original, later in itertools.permutations(files[:: len(NAMES)], 2):
        for name in (BASE, MAIN):
            reply = ComparisonReply(original, later, Comparison(has_other_pixels=True))
            cluster.ledgers[name].machine.supplements.comparer.handle_reply(reply)
    cluster.scheduler.advance_clock(5.0)
    cluster.checker.alert_images = _DiscardingDict() if len(readout_offsets_s) > len(NAMES) else {}
    ledger = cluster.ledgers[BASE]
    ledger.run_event(lambda: ledger.machine.supplements.reprocess_image("keyed", RELEASE))
    cluster.scheduler.advance_clock(60.0 if is_awaited else 0.0)
    return cluster


VARIANTS = pytest.mark.parametrize(
    ("header_time_s", "offsets_s"),
    [(100.0, (0, 0, 0, 0)), (None, (0, 0, 0, 0)), (200.0, (0, 0, 8, 8))],
    ids=["stopped-clock", "undated", "slow"],
)


@VARIANTS
@pytest.mark.parametrize("is_awaited", [True, False])
def test_withdrawal_retracts_every_detector_of_a_released_exposure(header_time_s, offsets_s, is_awaited):
    cluster = release_exposures(header_time_s, offsets_s, is_awaited=is_awaited)
    reply = complete_request(cluster, "keyed+supp1")
    cluster.scheduler.advance_clock(30.0)
    assert set(cluster.checker.published) - cluster.checker.withdrawn_ids == {"keyed", reply.image_id}
    assert reply.sibling_ids == []


@VARIANTS
def test_supersession_replaces_every_detector_of_a_released_exposure(header_time_s, offsets_s):
    cluster = release_exposures(header_time_s, offsets_s)
    released_ids = set(cluster.checker.published) - {"keyed"}
    request = ReprocessRequest(add_keyed_reference(cluster))
    replies = [send_reprocessing(cluster, "keyed+supp1", request, "bad")]
    while replies[-1].has_more:
        continued = replace(request, first_image_id=replies[0].image_id)
        replies.append(send_reprocessing(cluster, "keyed+supp1", continued, "bad"))
    assert cluster.checker.withdrawn_ids == released_ids
    assert sorted(detector for reply in replies for detector in reply.detectors) == NAMES
    repeated = send_reprocessing(cluster, "keyed+supp1", request, "bad")
    assert (repeated.state, repeated.sibling_ids) == (ReprocessState.COMPLETE, [])


@pytest.mark.parametrize("supersedes", [False, True])
@pytest.mark.parametrize("offsets_s", [(0,) * 5, (0, 0, 0, 900)], ids=["repeated-detector", "distant"])
def test_ambiguous_siblings_stand_and_are_named(offsets_s, supersedes):
    cluster = release_exposures(None, offsets_s)
    reply = complete_request(cluster, "keyed+supp1", add_keyed_reference(cluster) if supersedes else None)
    assert (cluster.checker.withdrawn_ids, reply.sibling_ids) == ({"keyed+supp1"}, list_supplement_ids(2, 4))


def test_earlier_siblings_stand_and_are_named():
    reply = complete_request(release_exposures(None), "keyed+supp3")
    assert list(reply.withdrawal.image_ids) == list_supplement_ids(3, 4)
    assert reply.sibling_ids == list_supplement_ids(1, 2)


@pytest.mark.parametrize("withdrawn_ids", [["a"], ["a", "b"]])
def test_command_names_only_the_siblings_that_it_has_not_withdrawn(withdrawn_ids, capsys):
    results = [WithdrawalResult("w", item, (item,), "bad", None, False, ("b",)) for item in withdrawn_ids]
    has_siblings = report_standing_siblings(results)
    assert has_siblings == ("exposure: b." in capsys.readouterr().err) == ("b" not in withdrawn_ids)
