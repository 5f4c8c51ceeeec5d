"""A ledger with a configuration from before its site grew would be a majority by itself."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import Settings
from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.model.errors import ConfigError
from polaris_relay.protocol.network import Envelope
from polaris_relay.protocol.revocations import RevocationSet
from polaris_relay.publication.membership import Membership
from polaris_relay.security.generations import GenerationTable
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster

FIRST, SECOND, VOTER = "summit-ledger", "summit-ledger-1", "base-ledger"


def create_config(directory, *, has_grown):
    config = plan_cluster(ClusterOptions(ledgers_per_site=3)).config
    added = () if has_grown else config.list_ledgers("summit")[1:]
    nodes = {
        name: replace(node, data_directory=str(directory / name))
        for name, node in config.nodes.items()
        if name not in added
    }
    return replace(config, nodes=nodes, settings=Settings(credentials_directory=str(directory)))


def create_membership(config, name):
    return Membership(config, name, b"incarnation", GenerationTable(config))


def test_voter_refuses_a_single_ledger_for_good_once_its_site_has_voted_with_three(tmp_path):
    outdated = create_membership(create_config(tmp_path / "first", has_grown=False), FIRST).create_origin()
    grown = create_membership(create_config(tmp_path / "second", has_grown=True), SECOND).create_origin()
    config = create_config(tmp_path / "voter", has_grown=True)
    voter = create_membership(config, VOTER)
    assert voter.accept_origin(outdated)  # The first ledger restarts last.
    assert voter.accept_origin(grown)
    assert not voter.accept_origin(outdated)
    assert not create_membership(config, VOTER).accept_origin(outdated)


def test_ledger_with_an_outdated_configuration_learns_that_and_stops(tmp_path):
    config, outdated = (create_config(tmp_path / str(value), has_grown=value) for value in (True, False))
    for item in (config, outdated):
        create_credentials(item)
    create_membership(config, VOTER).accept_origin(create_membership(config, SECOND).create_origin())
    RevocationSet(config, VOTER, send := Mock()).query_peers()
    GenerationTable(outdated).validate_own_generation(FIRST)
    RevocationSet(outdated, FIRST, Mock()).handle_message(Envelope(VOTER, send.call_args.args[1], 0.0))
    with pytest.raises(ConfigError, match="install the current bundle"):
        GenerationTable(outdated).validate_own_generation(FIRST)
    GenerationTable(replace(outdated, nodes=config.nodes)).validate_own_generation(FIRST)
