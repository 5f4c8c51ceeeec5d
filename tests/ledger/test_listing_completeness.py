from types import SimpleNamespace

import pytest

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.listing_completeness import check_listing_complete
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster


def test_listing_is_incomplete_while_the_summit_is_unreachable():
    config, sequences = plan_cluster(ClusterOptions()).config, SequenceSet.from_numbers([])
    core = SimpleNamespace(
        context=SimpleNamespace(config=config, site="main"),
        inventories=SimpleNamespace(reachable_sites=config.sites.keys() - {config.get_site(SiteRole.SOURCE)}),
        manifests=SimpleNamespace(sequences=sequences),
    )
    with pytest.raises(RetryableError, match="incomplete"):
        check_listing_complete(core, sequences)
