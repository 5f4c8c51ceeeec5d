"""The grow-only set of revoked tokens, replicated among all nodes. A reader's certificate has a token's ID.

Invariants: only a revocation whose signature some ledger or this node has checked enters the set, and none
ever leaves it, even if its key is retired. An outdated bundle may lack that key. The exception is the
revocation of a trusted key by itself or an older key: a leaked key must not retire its successor.

Gateways and ledgers query their peers; after one exchange both sides hold the union. A wiped node therefore
recovers the set from any one peer. If it is cut off, it has the copy in its host's membership records.

The same exchange spreads the generations of replaced nodes. They are not signed, and gateways face the
public, so a gateway's are ignored.
"""

import contextlib
import logging
from collections.abc import Callable
from functools import partial
from itertools import filterfalse
from pathlib import Path

from blake3 import blake3

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.errors import AuthenticationError, CorruptDataError, PolarisError
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.model.records import decode_record, encode_record
from polaris_relay.protocol.gateway_messages import GatewayStatus, RevocationQuery, RevocationUpdate
from polaris_relay.protocol.network import Envelope, Message, Priority
from polaris_relay.runtime.durable import write_atomically
from polaris_relay.security.generations import GenerationTable, MembershipRecords
from polaris_relay.security.tokens import (
    REVOCATION_AUDIENCE,
    parse_token_id,
    read_predecessor_keys,
    read_revocation_keys,
    read_revocations,
    verify_claims,
)

QUERY_INTERVAL_S = 5.0

logger = logging.getLogger(__name__)


class RevocationSet:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        send: Callable[[str, Message, Priority], None],
        generations: GenerationTable | None = None,
    ) -> None:
        self._send, self._nodes, self._node = send, config.nodes, config.nodes[node_name]
        self._generations = generations or GenerationTable(config)
        self._predecessor_keys = read_predecessor_keys(config)
        self._public_keys = read_revocation_keys(config)
        self._path = Path(config.nodes[node_name].data_directory, "revocations.record")
        self._records, self._record_name = MembershipRecords(config), (node_name, "revocations")
        self._peers = [name for name in config.nodes if name != node_name and self._is_queried(name)]
        self._token_ids: dict[str, str] = {
            revocation: parse_token_id(revocation)
            for revocation in self._read_file()
            if not self._has_outdated_signer(revocation)
        }
        """By signed revocation. Restored credentials may lack the key of a stored one."""
        self._unverified_ids: set[str] = set()
        """From a peer that is no ledger, with an unknown key. They are enforced, and not stored or sent."""
        self._ledgers = {name for name, node in config.nodes.items() if node.role is NodeRole.LEDGER}
        site = config.nodes[node_name].site
        self._remote_peers = {
            name
            for name in self._peers
            if config.nodes[name].site != site and config.nodes[name].role is not NodeRole.RELAY
        }
        self.has_remote_reply = False
        """Whether another site has answered. This site's other disks may have been lost with this one."""
        self._stored_count = self._recorded_count = 0
        self._merge_revocations(list(read_revocations(config).values()))

    @property
    def token_ids(self) -> frozenset[str]:
        return frozenset(self._token_ids.values()) | self._unverified_ids

    def add_revocation(self, revocation: str) -> None:
        """Raises AuthenticationError unless the cluster's key signed `revocation`."""
        if self._has_outdated_signer(revocation):
            raise AuthenticationError("invalid revocation: only a newer key can retire a token key")
        if revocation not in self._token_ids:
            self._insert_revocation(revocation)
            self._write_file()
            self.query_peers()

    def query_peers(self) -> None:
        query = RevocationQuery(
            self._compute_digest(), None, self._get_generations(), self._generations.grown_sites
        )
        for peer in self._peers:
            self._send(peer, query, Priority.CONTROL)

    def query_gateway(self, name: str, status: GatewayStatus) -> None:
        self._send(name, RevocationQuery(self._compute_digest(), status), Priority.CONTROL)

    def handle_message(self, envelope: Envelope) -> None:
        """A ledger passes on at once what it learns."""
        revision = len(self._token_ids), self._generations.revision
        self._merge_message(envelope)
        if self._node.role is NodeRole.LEDGER and revision != (
            len(self._token_ids),
            self._generations.revision,
        ):
            self.query_peers()

    def _merge_message(self, envelope: Envelope) -> None:
        match envelope.message:
            case RevocationQuery(digest, status, generations, grown_sites):
                for site in grown_sites if envelope.source in self._ledgers else ():
                    self._generations.record_growth(site)
                self._merge_generations(generations, envelope.source)
                self._write_file()
                differs = digest != self._compute_digest()
                revocations = list(self._token_ids) if differs else []
                update = RevocationUpdate(revocations, differs, self._get_generations())
                if differs or status is None:  # Every gateway sends its own status, so one needs no reply.
                    self._send(envelope.source, update, Priority.BULK if differs else Priority.CONTROL)
            case RevocationUpdate(revocations, is_complete, generations):
                self._merge_generations(generations, envelope.source)
                self.has_remote_reply |= envelope.source in self._remote_peers
                self._merge_revocations(revocations, envelope.source)
                if is_complete and (missing := sorted(self._token_ids.keys() - revocations)):
                    self._send(envelope.source, RevocationUpdate(missing, is_complete=False), Priority.BULK)

    def _is_queried(self, peer: str) -> bool:
        if self._node.role is NodeRole.LEDGER:
            return self._nodes[peer].role is NodeRole.LEDGER or self._nodes[peer].site == self._node.site
        return self._node.role is NodeRole.GATEWAY

    def _get_generations(self) -> dict[str, int]:
        return {} if self._node.role is NodeRole.GATEWAY else self._generations.get_replaced_generations()

    def _merge_generations(self, generations: dict[str, int], source: str) -> None:
        if generations and self._nodes[source].role is not NodeRole.GATEWAY:
            self._generations.merge_generations(generations)

    def _has_outdated_signer(self, revocation: str) -> bool:
        """Whether `revocation` names a trusted key, and that key or an older one has signed it."""
        with contextlib.suppress(AuthenticationError):
            if keys := self._predecessor_keys.get(parse_token_id(revocation)):
                verify_claims(revocation, keys, REVOCATION_AUDIENCE)
                return True
        return False

    def _compute_digest(self) -> bytes:
        return blake3("".join(sorted(self.token_ids)).encode()).digest(16)

    def _insert_revocation(self, revocation: str) -> None:
        self._token_ids[revocation] = verify_claims(
            revocation, self._public_keys, REVOCATION_AUDIENCE
        ).token_id

    def _merge_revocations(self, revocations: list[str], source: str | None = None) -> None:
        for revocation in filterfalse(self._has_outdated_signer, revocations - self._token_ids.keys()):
            try:
                self._insert_revocation(revocation)
            except AuthenticationError as error:
                logger.warning("cannot verify a revocation, so install the current bundle: %s", error)
                with contextlib.suppress(AuthenticationError):
                    if source in self._ledgers:
                        self._token_ids[revocation] = parse_token_id(revocation)
                    else:
                        self._unverified_ids.add(parse_token_id(revocation))
        self._write_file()

    def _read_file(self) -> list[str]:
        """Return the revocations of both stored copies."""
        revocations: list[str] = []
        for read_record in (self._path.read_bytes, partial(self._records.load_record, *self._record_name)):
            with contextlib.suppress(OSError, CorruptDataError):
                revocations += decode_record(read_record(), list[str])
        return revocations

    def _write_file(self) -> None:
        """Store the set if it has changed. After a failure, the next message retries."""
        count = len(self._token_ids)
        if self._recorded_count != count and self._records.store_record(
            *self._record_name, encode_record(list(self._token_ids))
        ):
            self._recorded_count = count
        try:
            if self._stored_count != count:
                write_atomically(self._path, encode_record(list(self._token_ids)))
                self._stored_count = count
        except (OSError, PolarisError) as error:
            logger.warning("cannot store revocations: path=%s: %s", self._path, error)
