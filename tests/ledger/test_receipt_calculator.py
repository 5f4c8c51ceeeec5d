"""Receipts against a model that tracks every file of every relay."""

import random

import pytest
from msgspec.structs import replace

from polaris_relay.custody.placement import Placement
from polaris_relay.ledger.durable_sets import DurableSets
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.receipts import ReceiptCalculator
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, FileEntry, ImageManifest
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.model.shares import NO_CLAIMS, ShareClaims
from polaris_relay.testbed.simulation.cluster import Scope, SimulationOptions, create_config
from polaris_relay.testbed.simulation.ledger_stores import LedgerDisk, MemoryCatalog

PLACEMENT = Placement(create_config(SimulationOptions(Scope.SYSTEM, relays_per_site=3)))
RELAYS = tuple(PLACEMENT.list_relays("base"))
DIVISIONS = [(RELAYS, ()), (RELAYS[:2], ()), *((RELAYS, (relay,)) for relay in RELAYS)]
DIVISIONS += [(*division, True) for division in DIVISIONS]
"""A layout, its absent relays and, if present, that each file has a second copy."""


def create_manifest(counter, file_count, kind=ObjectKind.IMAGE):
    key = ObjectKey(kind, f"object-{counter}")
    entries = tuple(FileEntry(FileKey(key, str(index), 1, bytes(32)), index) for index in range(file_count))
    return ImageManifest(
        sequence=SequenceNumber(1, counter), object_key=key, exposure=Exposure(1.0), entries=entries
    )


def create_index(manifests):
    catalog = MemoryCatalog(LedgerDisk())
    index = ManifestIndex(catalog, DurableSets(catalog))
    for manifest in manifests:
        index.add_manifest(manifest)
    return index


def list_candidates(manifest, relay, divisions):
    assignments = (PLACEMENT.assign_shares("base", manifest, *division) for division in divisions)
    return {rule: shares.get(relay, EMPTY_RANGES) for rule, shares in assignments}


@pytest.mark.parametrize("seed", range(10))
def test_object_is_complete_exactly_if_the_answering_relays_hold_every_file(seed):
    rng = random.Random(seed)
    manifests = [create_manifest(n, n % 4 * 2, rng.choice(list(ObjectKind))) for n in range(8)]
    calculator = ReceiptCalculator(PLACEMENT, "base", create_index(manifests))
    claims, held, complete_counts = dict.fromkeys(RELAYS, NO_CLAIMS), {}, []
    for _ in range(300):
        manifest, division = rng.choice(manifests), rng.choice(DIVISIONS)
        for relay in rng.sample(RELAYS, rng.randint(1, 3)):
            (share,) = list_candidates(manifest, relay, [division]).values()
            if rng.random() < 0.2:
                share = RangeSet.from_values(i for i in range(len(manifest.entries)) if rng.random() < 0.5)
            candidates = list_candidates(manifest, relay, [DIVISIONS[0], division])
            claims[relay] = claims[relay].with_share(manifest.sequence, share, candidates)
            held[relay, manifest.sequence] = set(share)
            if rng.random() < 0.1:
                claims[relay] = claims[relay].without_shares(SequenceSet.from_numbers([manifest.sequence]))
                del held[relay, manifest.sequence]
        answering = [relay for relay in RELAYS if rng.random() < 0.9]
        expected = set()
        for manifest in manifests:
            shares = [held[key] for relay in answering if (key := (relay, manifest.sequence)) in held]
            if shares and len(set().union(*shares)) == len(manifest.entries):
                expected.add(manifest.sequence)
        calculator.update_claims({relay: claims[relay] for relay in answering})
        assert set(calculator.complete) <= expected
        calculator.evaluate_irregular()
        assert set(calculator.complete) == expected
        complete_counts.append(len(expected))
    assert min(complete_counts) < 4 < max(complete_counts)


@pytest.mark.parametrize("division", DIVISIONS[:3])
def test_ten_years_of_regular_images_need_no_manifest(division):
    history = SequenceSet({epoch: RangeSet.from_range(0, 3650) for epoch in range(1000)})
    rule, shares = PLACEMENT.assign_shares("base", create_manifest(0, 189), *division)
    claims = {relay: ShareClaims(by_rule={rule: history}) for relay in shares}
    calculator = ReceiptCalculator(PLACEMENT, "base", create_index([]))
    calculator.update_claims(claims)
    assert len(calculator.complete) == 3_650_000 and not calculator.unevaluated
    assert calculator.find_placed() == (history if division == DIVISIONS[0] else SequenceSet())
    lost = SequenceNumber(500, 7)
    owner = rule.owners[0]
    calculator.update_claims(
        claims | {owner: replace(claims[owner], by_rule={rule: history.without_number(lost)})}
    )
    assert list(history - calculator.complete) == [lost] and not calculator.unevaluated


def test_ten_years_of_second_copies_outlast_a_host_without_a_manifest():
    history = SequenceSet({epoch: RangeSet.from_range(0, 3650) for epoch in range(1000)})
    rule, _ = PLACEMENT.assign_shares("base", create_manifest(0, 189), RELAYS, (), True)
    calculator = ReceiptCalculator(PLACEMENT, "base", create_index([]))
    for relays, is_complete, is_duplicated in ((RELAYS, 1, 1), (RELAYS[1:], 1, 0), (RELAYS[2:], 0, 0)):
        calculator.update_claims({relay: ShareClaims(by_rule={rule: history}) for relay in relays})
        assert len(calculator.complete) == 3_650_000 * is_complete
        assert len(calculator.find_duplicated()) == 3_650_000 * is_duplicated
