import pytest

from tests.dashboard.browser import open_page
from tests.deployment.conftest import config, config_path

__all__ = ["config", "config_path"]


@pytest.fixture
async def page():
    async with open_page() as page:
        yield page
