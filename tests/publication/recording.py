"""A simulated cluster of publishers and gateways that records its messages. All times are virtual."""

from polaris_relay.config.cluster import Settings
from polaris_relay.deployment.topology import STANDARD_SITES
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.protocol.publication_messages import (
    AcceptRequest,
    BatchTransfer,
    Candidate,
    RegisterReply,
    ResultPreview,
)
from polaris_relay.testbed.simulation.cluster import Scope, SimulationOptions
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster

BASE_GATEWAY, MAIN_GATEWAY = "base-gateway-0", "main-gateway-0"
OCEAN_LINKS = ("base-main-primary", "base-main-backup", "base-archive")
OCEAN_DELAY_S = 0.075


def carries_batch(message):
    return isinstance(message, BatchTransfer | Candidate | RegisterReply | ResultPreview) or (
        isinstance(message, AcceptRequest) and message.batch
    )


class RecordingCluster(ScriptedCluster):
    def __init__(
        self,
        scope=Scope.COMMIT,
        ledger_count=1,
        relay_count=1,
        has_bypass=False,
        ledger_counts=None,
        instruments=None,
        **settings,
    ):
        ledger_counts = ledger_counts or dict.fromkeys(STANDARD_SITES, ledger_count)
        super().__init__(
            SimulationOptions(
                scope,
                relay_count,
                ledger_counts=ledger_counts,
                has_bypass=has_bypass,
                settings=Settings(**settings),
                instruments=instruments or {},
            )
        )
        self.cut_links("public-internet")
        self.sent = []
        send_message = self.network.send_message

        def record_message(source, outgoing):
            self.sent.append((source, outgoing))
            send_message(source, outgoing)

        self.network.send_message = record_message

    def cut_links(self, *names):
        """Cut exactly the links in `names`, and let every node detect it."""
        self.network.cuts = [(name, site) for name in names for site in self.config.links[name].sites]
        self.update_topology()
        self.scheduler.advance_clock(3.0)

    def delay_results(self, site, delay_s):
        for ledger in self.config.list_ledgers(site):
            results = self.network.add_filter(ProcessResults, destination=ledger)
            self.scheduler.call_later(delay_s, self.network.release_filter, results)

    def list_messages(self, message_type):
        return [
            (source, outgoing) for source, outgoing in self.sent if isinstance(outgoing.message, message_type)
        ]

    def list_transfers(self):
        """Return (source, destination) of each message that carried batch bytes."""
        return [
            (source, outgoing.destination)
            for source, outgoing in self.sent
            if carries_batch(outgoing.message) and source != outgoing.destination
        ]

    def get_counters(self, ledger):
        return self.ledgers[ledger].machine.publisher.counters

    def publish_image(self, gateways=(BASE_GATEWAY, MAIN_GATEWAY)):
        """Submit an image. Returns its processing site and the seconds until `gateways` hold its batch."""
        start_time, image_id = self.scheduler.now, self.submit_object().key.object_id
        stores = [self.gateways[name].batches for name in gateways]
        self.wait_until(lambda: all(store.find_header(image_id) for store in stores), "the batch")
        return self.checker.published[image_id].summary.processing_site, self.scheduler.now - start_time

    def wait_for_attestation(self):
        """Check that no batch is committed for longer than a change of partner takes, and then attest."""
        published = dict(self.checker.published)
        self.scheduler.advance_clock(20.0)
        assert self.checker.published == published
        for ledger in self.camera.ledgers:
            if ledger.is_responsive:
                ledger.attest_disks()
