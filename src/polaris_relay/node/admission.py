"""Keeps a new ledger from voting until no earlier ledger can contradict its votes. Sans-I/O.

The commit protocol assumes one live process for each ledger name, and one size for each site. A ledger
therefore exchanges no other message with any ledger until it has been *admitted*, once for each generation.

Invariants:
- A ledger answers a request only when it durably refuses every earlier generation that the request names.
- Both siblings answer. After that, no predecessor finds a partner for a site vote among them, and a site that
  grows no longer has a ledger that votes alone.
- Every voter of the other sites answers too if predecessors could vote without a current sibling: the site
  has replaced ledgers, and either one ledger or a sibling that is not admitted yet.
- A ledger that has answered a sibling never runs as a single ledger again.
"""

import logging
from collections.abc import Callable

from polaris_relay.model.config import ClusterConfig
from polaris_relay.model.errors import ConfigError
from polaris_relay.model.generations import GenerationTable
from polaris_relay.model.membership_messages import AdmissionReply, AdmissionRequest
from polaris_relay.model.network import Envelope, Message
from polaris_relay.publication.peers import list_voters

_HAS_SIBLINGS_FACT = "has-siblings"

logger = logging.getLogger(__name__)


class Admission:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        generations: GenerationTable,
        send: Callable[[str, Message], None],
    ) -> None:
        node, voters = config.nodes[node_name], list_voters(config)
        self._config = config
        self._node_name = node_name
        self._site = node.site
        self._generations = generations
        self._send = send
        self._siblings = [name for name in config.list_ledgers(node.site) if name != node_name]
        self._remote_voters = [
            name for name in voters if node_name in voters and config.nodes[name].site != node.site
        ]
        self._replies: dict[str, AdmissionReply] = {}
        self._admitted_fact = f"admitted-{node.generation}"
        facts = generations.records.list_facts(node_name)
        if _HAS_SIBLINGS_FACT in facts and not self._siblings:
            raise ConfigError(
                f"nodes: {node_name} has been one of three ledgers, and this configuration has only one at "
                f"site {node.site!r}; install the current bundle"
            )
        self.is_admitted = self._admitted_fact in facts or not self.list_awaited_ledgers()

    def list_awaited_ledgers(self) -> list[str]:
        """Return the ledgers whose reply is required and missing."""
        generations = self._generations.get_site_generations(self._site)
        replies = {name: reply for name, reply in self._replies.items() if reply.generations == generations}
        if awaited := [name for name in self._siblings if name not in replies]:
            return awaited
        has_admitted_siblings = self._siblings and all(replies[name].is_admitted for name in self._siblings)
        if has_admitted_siblings or not generations:
            return []
        return [name for name in self._remote_voters if name not in replies]

    def send_requests(self) -> None:
        """Siblings are asked each time, because their own admission may make the other sites unnecessary."""
        request = AdmissionRequest(self._generations.get_site_generations(self._site))
        for ledger in dict.fromkeys([*self._siblings, *self.list_awaited_ledgers()]):
            self._send(ledger, request)

    def handle_message(self, envelope: Envelope) -> None:
        source, message = envelope.source, envelope.message
        site = self._config.nodes[source].site
        if source not in self._config.list_ledgers(site):
            return
        if isinstance(message, AdmissionRequest):
            self._handle_request(source, site, message)
        elif isinstance(message, AdmissionReply) and not self.is_admitted:
            self._generations.merge_generations(message.generations)
            self._replies[source] = message
            if not self.list_awaited_ledgers():
                self._generations.records.store_fact(self._node_name, self._admitted_fact)
                self.is_admitted = True
                logger.info("ledger admitted: replies=%s", sorted(self._replies))

    def _handle_request(self, source: str, site: str, request: AdmissionRequest) -> None:
        if source in self._siblings:
            self._generations.records.store_fact(self._node_name, _HAS_SIBLINGS_FACT)
        self._generations.merge_generations(request.generations)
        generations = self._generations.get_site_generations(site)
        if self._generations.store_generations(generations):
            self._send(source, AdmissionReply(generations, self.is_admitted))
