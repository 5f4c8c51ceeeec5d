import pytest

from polaris_relay.config.file import load_config
from polaris_relay.deployment.certificates import create_credentials
from tests.deployment.loopback import write_loopback_config
from tests.deployment.releases import (
    RELEASE_0_5_COMMIT,
    RELEASE_0_6_COMMIT,
    RELEASE_0_7_COMMIT,
    extract_release,
)


@pytest.fixture(scope="session")
def old_environment(tmp_path_factory):
    """The environment variables of a process that runs release 0.7.0, from which upgrades start."""
    return extract_release(RELEASE_0_7_COMMIT, tmp_path_factory.mktemp("release-0.7.0"))


@pytest.fixture(scope="session")
def release_0_6_environment(tmp_path_factory):
    return extract_release(RELEASE_0_6_COMMIT, tmp_path_factory.mktemp("release-0.6.0"))


@pytest.fixture(scope="session")
def release_0_5_environment(tmp_path_factory):
    return extract_release(RELEASE_0_5_COMMIT, tmp_path_factory.mktemp("release-0.5.0"))


@pytest.fixture
def config_path(tmp_path):
    return write_loopback_config(tmp_path)


@pytest.fixture
def config(config_path):
    """The configuration at `config_path`, with its credentials."""
    config = load_config(config_path)
    create_credentials(config)
    return config
