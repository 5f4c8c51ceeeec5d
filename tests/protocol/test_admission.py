"""The admission rules, with each ledger on a host of its own and messages delivered in memory."""

from collections import deque

import pytest
from msgspec.structs import replace

from polaris_relay.deployment.layout import HostLayout, create_config
from polaris_relay.deployment.membership import grow_site, replace_hosts
from polaris_relay.model.errors import ConfigError
from polaris_relay.protocol.admission import Admission
from polaris_relay.protocol.network import Envelope
from polaris_relay.publication.peers import list_voters
from polaris_relay.security.generations import GenerationTable

CONFIG = create_config(
    HostLayout({"summit": ["s"], "base": ["b0", "b1", "b2"], "main": ["m0", "m1", "m2"], "archive": ["a"]})
)


class Ledgers:
    def __init__(self, directory):
        self.admissions, self.tables, self._configs = {}, {}, {}
        self._directory = directory
        self._messages = deque()

    def get_host_directory(self, config, name):
        return self._directory / f"{name}.{config.nodes[name].generation}"

    def start_ledgers(self, config, *names):
        for name in names:
            settings = replace(
                config.settings, credentials_directory=str(self.get_host_directory(config, name))
            )
            self._configs[name] = replace(config, settings=settings)
            self.tables[name] = GenerationTable(self._configs[name])
            self.admissions[name] = Admission(
                self._configs[name],
                name,
                self.tables[name],
                lambda destination, message, name=name: self._messages.append((name, destination, message)),
            )

    def stop_ledgers(self, *names):
        for name in names:
            del self.admissions[name]

    def list_waiting_ledgers(self):
        """Exchange messages until no further ledger can be admitted, and return those that are not."""
        for _ in range(2 * len(self.admissions)):
            for admission in self.admissions.values():
                if not admission.is_admitted:
                    admission.send_requests()
            while self._messages:
                source, destination, message = self._messages.popleft()
                if destination in self.admissions and source in self._configs[destination].nodes:
                    self.admissions[destination].handle_message(Envelope(source, message, 0.0))
        return sorted(name for name, admission in self.admissions.items() if not admission.is_admitted)


@pytest.fixture
def ledgers(tmp_path):
    ledgers = Ledgers(tmp_path)
    ledgers.start_ledgers(CONFIG, *list_voters(CONFIG))
    assert ledgers.list_waiting_ledgers() == []
    return ledgers


def test_admitted_ledger_restarts_without_any_reply(ledgers):
    ledgers.stop_ledgers(*list_voters(CONFIG))
    ledgers.start_ledgers(CONFIG, "base-ledger")
    assert ledgers.admissions["base-ledger"].is_admitted


def test_replacement_needs_both_siblings_and_no_other_site(ledgers):
    ledgers.stop_ledgers("base-ledger-1", "summit-ledger", *CONFIG.list_ledgers("main"))
    ledgers.start_ledgers(replace_hosts(CONFIG, {"b2": "b2"}), "base-ledger-2")
    assert ledgers.list_waiting_ledgers() == ["base-ledger-2"]
    ledgers.start_ledgers(CONFIG, "base-ledger-1")
    assert ledgers.list_waiting_ledgers() == []
    for sibling in ("base-ledger", "base-ledger-1"):
        ledgers.start_ledgers(CONFIG, sibling)
        assert not ledgers.tables[sibling].accept_generation("base-ledger-2", 0)


def test_sibling_that_cannot_store_the_refusal_needs_the_new_configuration(ledgers):
    directory = ledgers.get_host_directory(CONFIG, "base-ledger")
    directory.rename(directory.with_name("unmounted"))
    directory.touch()
    config = replace_hosts(CONFIG, {"b2": "b2"})
    ledgers.start_ledgers(config, "base-ledger-2")
    assert ledgers.list_waiting_ledgers() == ["base-ledger-2"]
    ledgers.start_ledgers(config, "base-ledger")
    assert ledgers.list_waiting_ledgers() == []


@pytest.mark.parametrize("hosts", [["s"], ["b0", "b1"], ["b0", "b1", "b2"]])
def test_rebuilt_site_needs_no_other_site(ledgers, hosts):
    config = replace_hosts(CONFIG, {host: host for host in hosts})
    names = [name for name in list_voters(config) if config.nodes[name].generation]
    ledgers.stop_ledgers(*set(list_voters(CONFIG)) - set(config.list_ledgers(config.nodes[names[0]].site)))
    ledgers.start_ledgers(config, *names)
    assert ledgers.list_waiting_ledgers() == []


def test_added_ledgers_wait_for_the_single_ledger_which_then_cannot_go_back(ledgers):
    config = grow_site(CONFIG, "summit", ["s1", "s2"])
    ledgers.start_ledgers(config, "summit-ledger-1", "summit-ledger-2")
    assert ledgers.list_waiting_ledgers() == ["summit-ledger-1", "summit-ledger-2"]
    ledgers.start_ledgers(config, "summit-ledger")
    assert ledgers.list_waiting_ledgers() == []
    with pytest.raises(ConfigError, match="has been one of three ledgers"):
        ledgers.start_ledgers(CONFIG, "summit-ledger")


@pytest.mark.parametrize(
    ("commands", "started_count", "waiting_count"),
    [(["b0 b1 b2"], 2, 0), (["b0 b1 b2"], 1, 1), (["b0 b1"], 2, 2), (["b2", "b0 b1"], 2, 2)],
)
def test_absent_sibling_is_not_awaited_if_one_command_replaced_both(
    ledgers, commands, started_count, waiting_count
):
    config, names = CONFIG, CONFIG.list_ledgers("base")
    for hosts in commands:
        config = replace_hosts(config, {host: host for host in hosts.split()})
    ledgers.stop_ledgers(*names)
    ledgers.start_ledgers(config, *names[:started_count])
    assert len(ledgers.list_waiting_ledgers()) == waiting_count
