"""K1000, K1001: an edge gateway never answers as complete without a batch that its source withholds."""

import math

import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import ProgramConfig, Settings
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.programs import ProgramTerms
from polaris_relay.model.sequence import EMPTY_SEQUENCES
from polaris_relay.protocol.network import Envelope, Outbox
from polaris_relay.publication.gateway_replication import GatewayReplicator
from polaris_relay.publication.ledger_replication import LedgerReplicator
from polaris_relay.security.access import PUBLIC, UNRESTRICTED, Principal, find_withheld_program
from polaris_relay.security.tokens import issue_token
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.gateway_harness import GatewayHarness
from tests.gateway.session import GatewaySession
from tests.publication.samples import create_batch

SOURCE, EDGE = "main-gateway-0", "asia-gateway-0"
MEMBER = Principal(frozenset(["deep"]))
PRIVATE = Exposure(1.0, program="deep", program_terms=ProgramTerms(1.0, private_alerts=True))
NOW = 100.0


@pytest.fixture
def config(tmp_path):
    (path := tmp_path / "topology.toml").write_text('[sites.asia]\nrole = "edge"\n')
    return plan_cluster(ClusterOptions(topology=path)).config


@pytest.fixture
def exchange_advertisements(config, tmp_path):
    """The source holds one private batch, and its configuration lists no program for the edge site."""
    stores = []
    for name in (SOURCE, EDGE):
        (tmp_path / name).mkdir()
        stores.append(FileBatchStore(tmp_path / name))
    batch = create_batch()
    stores[0].put_batch(replace(batch, manifest=replace(batch.manifest, exposure=PRIVATE)))

    def exchange_advertisements(**edge_fields):
        source = GatewayReplicator(config, SOURCE, stores[0], outbox := Outbox())
        edge = GatewayReplicator(config, EDGE, stores[1], outbox)
        source.evidence.get_age_s = lambda now: 0.0
        edge._send_advertisement(SOURCE, EMPTY_SEQUENCES, NOW)
        message = replace(outbox.take_messages()[-1].message, **edge_fields)
        source.handle_message(Envelope(EDGE, message, NOW), NOW)
        source._send_advertisement(EDGE, EMPTY_SEQUENCES, NOW)
        advertisement = outbox.take_messages()[-1].message
        edge.handle_message(Envelope(SOURCE, advertisement, NOW), NOW)
        return edge, advertisement

    yield exchange_advertisements
    for store in stores:
        store.close()


@pytest.mark.parametrize(
    ("table", "expected_public_program"),
    [
        (None, None),
        (ProgramConfig(private_alerts=True), None),
        (ProgramConfig(), None),
        (ProgramConfig(revision=1), "deep"),
    ],
    ids=["no table", "private", "relaxed", "revised only at the edge"],
)
def test_edge_refuses_each_principal_that_may_see_a_withheld_batch(
    config, exchange_advertisements, table, expected_public_program
):
    edge, advertisement = exchange_advertisements()
    assert not edge.committed_sequences and advertisement.evidence_age_s == 0.0
    config.programs.update({"deep": table} if table else {})
    terms = edge.get_withheld_terms(NOW)
    programs = [find_withheld_program(config, item, terms) for item in (MEMBER, UNRESTRICTED, PUBLIC)]
    assert programs == ["deep", "deep", expected_public_program]


def test_withheld_terms_of_a_silent_source_outlast_its_evidence(config, exchange_advertisements):
    edge, _ = exchange_advertisements()
    timeout_s = config.settings.link_timeout_s
    assert edge.get_withheld_terms(NOW + 1.5 * timeout_s)
    assert not edge.get_withheld_terms(NOW + 3 * timeout_s)


def test_edge_of_release_0_7_gets_no_evidence_while_a_batch_is_withheld(exchange_advertisements):
    edge, advertisement = exchange_advertisements(withheld_terms=None)
    assert not edge.committed_sequences and advertisement.evidence_age_s == math.inf


async def test_withheld_terms_end_the_streams_and_requests_of_members(tmp_path, monkeypatch):
    """The mock ledger treats the gateway as one of an edge site."""
    withheld = {}
    monkeypatch.setattr(LedgerReplicator, "_find_withheld_epochs", lambda self, peer_name: withheld)
    async with (
        GatewayHarness(tmp_path, 1, 1, Settings(link_timeout_s=1.0)) as harness,
        GatewaySession(harness) as gateway,
    ):
        token = issue_token(harness.config, "member", requests_per_s=1000, programs=MEMBER.programs)
        async with gateway.open_stream(token=token) as reader:
            withheld[PRIVATE] = frozenset([9])
            failure = await reader.read_until("error", status=503)
        assert "program 'deep'" in failure["error"]
        assert (await gateway.fetch_json("/v1/alerts", token=token))[0] == 503
        await gateway.wait_for_status(200, "/v1/alerts")
        withheld.clear()
        await gateway.wait_for_status(200, "/v1/alerts", token=token)
