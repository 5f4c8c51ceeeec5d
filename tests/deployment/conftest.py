import pytest
from msgspec.structs import replace

from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.deployment.layout import create_config
from polaris_relay.model.config_file import load_config, write_config
from tests.deployment.loopback import create_loopback_layout


@pytest.fixture
def config_path(tmp_path):
    config = create_config(create_loopback_layout(tmp_path))
    nodes = {name: replace(node, worker_count=1) for name, node in config.nodes.items()}
    write_config(replace(config, nodes=nodes), tmp_path / "polaris.toml")
    return tmp_path / "polaris.toml"


@pytest.fixture
def config(config_path):
    """The configuration at `config_path`, with its credentials."""
    config = load_config(config_path)
    create_credentials(config)
    return config
