"""What a summit ledger knows of its relays and peers, and so which of its answers are final."""

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.ingest.activation import ActivationExchange
from polaris_relay.ledger.ingest.contents import ObjectContents
from polaris_relay.ledger.ingest.open_objects import OpenObjects
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_offers import ManifestOffers
from polaris_relay.model.errors import ConflictError, PolarisError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind

_REFERENCE_FETCH_TIMEOUT_S = 10.0
"""Time after a ledger becomes ready in which a prediction waits for references that it is fetching."""


class Readiness:
    def __init__(
        self,
        context: LedgerContext,
        inventories: InventoryExchange,
        offers: ManifestOffers,
        open_objects: OpenObjects,
        activations: ActivationExchange,
    ) -> None:
        self._context = context
        self._inventories = inventories
        self._offers = offers
        self._open_objects = open_objects
        self._activations = activations
        self._unready_time = context.start_time
        self._has_synchronized = False
        self.has_read_declarations = False
        self.merge_times: dict[str, float] = {}
        """By site, when this process first had every manifest of that site."""

    def is_ready(self, now: float) -> bool:
        """Whether this ledger has its relays' declarations, and its peers' state or a timeout for that."""
        has_peer_state = bool(self._inventories.reachable_sites) and self._activations.has_sibling_updates
        return self._open_objects.has_recovered(now) and (has_peer_state or self._has_waited_for_peers(now))

    def may_lack_references(self, now: float) -> bool:
        is_starting = now < self._unready_time + _REFERENCE_FETCH_TIMEOUT_S
        return not self.is_ready(now) or (is_starting and bool(self._offers.find_unmerged_references()))

    def handle_tick(self, now: float) -> None:
        if not self.is_ready(now):
            self._unready_time = now
        if self._open_objects.has_recovered(now) or self._has_waited_for_peers(now):
            self.has_read_declarations = True
        for site in (site for site in self._inventories.reachable_sites if site not in self.merge_times):
            if not self._offers.find_unknown_manifests() & self._inventories.get_inventory(site).manifests:
                self.merge_times[site] = now
        if not self._has_synchronized and self._inventories.has_reached_all_voters():
            self._has_synchronized = not self._offers.find_unknown_manifests()

    def check_new_object(self, now: float, *, is_first_submission: bool) -> None:
        """Raise RetryableError if a peer or a relay may know an object that this ledger does not."""
        may_be_behind = not self.is_ready(now) or bool(self._offers.find_unknown_manifests())
        if may_be_behind and not (is_first_submission and self._has_waited_for_peers(now)):
            raise RetryableError("the summit ledger is catching up with the other sites")
        if not self._open_objects.has_recovered(now):
            raise RetryableError("the summit ledger is reading the declarations that its relays have stored")

    def is_decided(self, key: ObjectKey, contents: ObjectContents) -> bool:
        """Whether the ID cannot go to another exposure than that of `contents`.

        A summit that has not heard both processing sites since its start may have forgotten the winner.
        A sibling that lists the manifest seals no rival afterwards, and lists any that it sealed before.
        """
        if key.kind is ObjectKind.REFERENCE:
            return True
        if contents.has_batch or contents.is_contested or not self._has_synchronized:
            return contents.has_batch
        siblings, inventories = self._context.replicas.siblings, self._inventories.sibling_inventories
        if not siblings or not contents.is_sealed:
            return True
        return not self._offers.find_unknown_manifests() and all(
            name in inventories and contents.sequences[0] in inventories[name].manifests for name in siblings
        )

    def create_conflict(self, key: ObjectKey, contents: ObjectContents, message: str) -> PolarisError:
        """A conflict is final only if no other exposure can win the ID. Until then the client retries."""
        if self.is_decided(key, contents):
            return ConflictError(message)
        return RetryableError(f"{message}, but no batch has decided yet")

    def _has_waited_for_peers(self, now: float) -> bool:
        return now > self._context.start_time + 2 * self._context.config.settings.link_timeout_s
