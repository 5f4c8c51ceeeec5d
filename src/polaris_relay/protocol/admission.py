"""Keeps a new ledger from voting until both of its siblings know of it. Sans-I/O.

The commit protocol assumes one size for each site. A ledger therefore exchanges no other message with any
ledger until it has been *admitted*, once for each generation.

Invariants:
- A ledger answers a request only when it durably refuses every earlier generation that the request names.
- Both siblings answer. After that, a site that grows no longer has a ledger that votes alone.
  One answer suffices if the other sibling was replaced by the same command as this ledger: every
  configuration that it can start with has three ledgers and this ledger's generation.
- A ledger that has answered a sibling, or was admitted by one, never runs as a single ledger again.
"""

import logging
from collections.abc import Callable

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.errors import ConfigError
from polaris_relay.protocol.membership_messages import AdmissionReply, AdmissionRequest
from polaris_relay.protocol.network import Envelope, Message
from polaris_relay.security.generations import MIN_UNIQUE_GENERATION, GenerationTable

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
        node = config.nodes[node_name]
        self._node_name = node_name
        self._site = node.site
        self._generations = generations
        self._send = send
        self._siblings = [name for name in config.list_ledgers(node.site) if name != node_name]
        self._informed_siblings = {
            name
            for name in self._siblings
            if config.nodes[name].generation == node.generation >= MIN_UNIQUE_GENERATION
        }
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
        informed = {name for name, reply in self._replies.items() if reply.generations == generations}
        if informed:
            informed |= self._informed_siblings
        return [name for name in self._siblings if name not in informed]

    def send_requests(self) -> None:
        request = AdmissionRequest(self._generations.get_site_generations(self._site))
        for ledger in self.list_awaited_ledgers():
            self._send(ledger, request)

    def handle_message(self, envelope: Envelope) -> None:
        source, message = envelope.source, envelope.message
        if source not in self._siblings:
            return
        if isinstance(message, AdmissionRequest):
            self._handle_request(source, message)
        elif isinstance(message, AdmissionReply) and not self.is_admitted:
            self._generations.merge_generations(message.generations)
            self._replies[source] = message
            if not self.list_awaited_ledgers():
                for fact in (_HAS_SIBLINGS_FACT, self._admitted_fact):
                    self._generations.records.store_fact(self._node_name, fact)
                self.is_admitted = True
                logger.info("ledger admitted: replies=%s", sorted(self._replies))

    def _handle_request(self, source: str, request: AdmissionRequest) -> None:
        self._generations.records.store_fact(self._node_name, _HAS_SIBLINGS_FACT)
        self._generations.merge_generations(request.generations)
        generations = self._generations.get_site_generations(self._site)
        if self._generations.store_generations(generations):
            self._send(source, AdmissionReply(generations, self.is_admitted))
