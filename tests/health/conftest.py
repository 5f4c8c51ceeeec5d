import pytest
import pytest_asyncio

pytest.register_assert_rewrite("tests.health.displays", "tests.health.observatory")


@pytest_asyncio.fixture(loop_scope="module")
async def observatory(shared_observatory):
    """The module's cluster, healthy and with a new dashboard. Every test must leave it able to recover."""
    from tests.health.observatory import open_new_dashboard

    async with open_new_dashboard(shared_observatory):
        yield shared_observatory
