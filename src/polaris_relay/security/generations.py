"""Which holder of each node name is the current one.

A replacement takes over a node's name with a higher *generation*, which its certificate states. Whoever has
seen a generation of a name refuses every earlier one from then on.

A site never shrinks. Whoever has seen it vote with three ledgers refuses one that counts only itself.

What a host has learned is stored as empty files in the `membership` subdirectory of its credentials
directory. That is outside every data directory, so a rolled-back or emptied disk does not undo it. Files are
only ever added, so the processes of a host share the directory without locks.
"""

import logging
import threading
from collections.abc import Mapping

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.errors import ConfigError
from polaris_relay.runtime.digest_log import DigestLog, FileDigestLog
from polaris_relay.runtime.durable import sync_directory, write_atomically
from polaris_relay.security.credentials import get_credential_path

MEMBERSHIP_DIRECTORY_NAME = "membership"
MIN_UNIQUE_GENERATION = 1_000_000
"""Nodes share a generation of at least this only if one command has replaced them. Release 0.5.0 counted."""
_GROWN_FACT = "has-three-ledgers"

logger = logging.getLogger(__name__)


class MembershipRecords:
    """A grow-only set of facts about nodes, each an empty file NODE.FACT, and each node's own records."""

    def __init__(self, config: ClusterConfig) -> None:
        self.directory = get_credential_path(config, MEMBERSHIP_DIRECTORY_NAME)
        self._stored_names: set[str] = set()
        self._has_warned = False

    def list_facts(self, node_name: str) -> list[str]:
        return [path.suffix[1:] for path in self.directory.glob(f"{node_name}.*")]

    def store_fact(self, node_name: str, fact: str) -> bool:
        """Return whether the fact is durable. The first failure is logged."""
        file_name = f"{node_name}.{fact}"
        if file_name not in self._stored_names and self.store_record(node_name, fact, b""):
            self._stored_names.add(file_name)
        return file_name in self._stored_names

    def load_record(self, node_name: str, record_name: str) -> bytes:
        """Return the record, or no bytes if it is absent or unreadable."""
        try:
            return (self.directory / f"{node_name}.{record_name}").read_bytes()
        except OSError:
            return b""

    def store_record(self, node_name: str, record_name: str, record: bytes) -> bool:
        """Replace a record that only `node_name` writes, and return whether it is durable."""
        try:
            write_atomically(self.directory / f"{node_name}.{record_name}", record)
        except OSError as error:
            if not self._has_warned:
                logger.error("cannot store a membership record: directory=%s: %s", self.directory, error)
            self._has_warned = True
            return False
        return True

    def delete_record(self, node_name: str, record_name: str) -> bool:
        """Return whether the record is absent."""
        path = self.directory / f"{node_name}.{record_name}"
        try:
            path.lstat()  # On a read-only file system, unlink also fails for an absent file.
            path.unlink()
            sync_directory(self.directory)
        except OSError as error:
            return isinstance(error, FileNotFoundError | NotADirectoryError)
        return True

    def open_log(self, node_name: str, record_name: str) -> DigestLog:
        """Open a log to which only `node_name` appends."""
        return FileDigestLog(self.directory / f"{node_name}.{record_name}")


class GenerationTable:
    """A ledger's transport and its state machine share one table, from two threads."""

    def __init__(self, config: ClusterConfig, records: MembershipRecords | None = None) -> None:
        self.records = records or MembershipRecords(config)
        self.revision = 0
        """Rises after each change."""
        self._lock = threading.Lock()
        self._config = config
        self._generations = {
            name: max([node.generation, *map(int, filter(str.isdecimal, self.records.list_facts(name)))])
            for name, node in config.nodes.items()
        }
        self.grown_sites = frozenset(
            site for site in config.sites if _GROWN_FACT in self.records.list_facts(f"site-{site}")
        )

    def record_growth(self, site: str) -> None:
        if site not in self.grown_sites and site in self._config.sites:
            with self._lock:
                self.grown_sites |= {site}
                self.revision += 1
            self.records.store_fact(f"site-{site}", _GROWN_FACT)

    def get_generation(self, node_name: str) -> int:
        return self._generations.get(node_name, 0)

    def has_node(self, node_name: str) -> bool:
        return node_name in self._generations

    def get_replaced_generations(self) -> dict[str, int]:
        """Return the generation of each node that has been replaced."""
        return {name: generation for name, generation in self._generations.items() if generation}

    def get_site_generations(self, site: str) -> dict[str, int]:
        """Return the generation of each ledger of `site` that has been replaced."""
        ledgers = self._config.list_ledgers(site)
        return {name: self._generations[name] for name in ledgers if self._generations[name]}

    def accept_generation(self, node_name: str, generation: int) -> bool:
        """Record that `node_name` has reached `generation`, and return whether that is its newest."""
        if node_name in self._generations and generation > self._generations[node_name]:
            logger.info("node replaced: name=%s generation=%d", node_name, generation)
            with self._lock:
                self._generations[node_name] = max(generation, self._generations[node_name])
                self.revision += 1
            self.records.store_fact(node_name, str(generation))
        return generation >= self.get_generation(node_name)

    def merge_generations(self, generations: Mapping[str, int]) -> None:
        for name, generation in generations.items():
            self.accept_generation(name, generation)

    def store_generations(self, generations: Mapping[str, int]) -> bool:
        """Return whether a restart of this process will still know all of `generations`."""
        return all(
            generation <= self._config.nodes[name].generation
            or self.records.store_fact(name, str(generation))
            for name, generation in generations.items()
        )

    def store_configured_generations(self) -> None:
        """Record the generations of the configuration, which an outdated bundle may overwrite."""
        for name, node in self._config.nodes.items():
            if node.generation and str(node.generation) not in self.records.list_facts(name):
                self.records.store_fact(name, str(node.generation))

    def validate_own_generation(self, node_name: str) -> None:
        """Raise ConfigError if this host is configured as a holder of `node_name` that has been replaced."""
        node = self._config.nodes[node_name]
        if node.site in self.grown_sites and self._config.list_ledgers(node.site) == [node_name]:
            raise ConfigError(
                f"nodes: {node_name} has been one of three ledgers, and this configuration has only one at "
                f"site {node.site!r}; install the current bundle"
            )
        configured, newest = self._config.nodes[node_name].generation, self._generations[node_name]
        if configured < newest:
            raise ConfigError(
                f"{node_name} has been replaced: this host has generation={configured}, and the cluster has "
                f"generation={newest}; disable the node on this host"
            )
