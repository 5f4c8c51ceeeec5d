import pytest_asyncio

from polaris_relay.config.cluster import Settings
from polaris_relay.testbed.gateway_harness import GatewayHarness
from tests.gateway.session import GatewaySession


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def gateway(tmp_path_factory):
    """One gateway node with two workers, shared by the tests of a module."""
    settings = Settings(link_timeout_s=1.0, watchdog_timeout_s=12.0)
    async with (
        GatewayHarness(tmp_path_factory.mktemp("gateway"), 1, 2, settings) as harness,
        GatewaySession(harness) as session,
    ):
        yield session
        assert "Traceback" not in session.process.log_path.read_text()
