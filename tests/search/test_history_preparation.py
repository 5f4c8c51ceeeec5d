"""K644: the first history of a gateway that has never computed one."""

import os

import pytest

from polaris_relay.search import history_files
from tests.gateway.conftest import gateway as gateway
from tests.polling import wait_until
from tests.search.test_alert_search import get_data_directory, list_index_files
from tests.search.test_brute_force import find_query_pid
from tests.search.test_brute_force import visits as visits

pytestmark = [pytest.mark.asyncio(loop_scope="module"), pytest.mark.slow]


async def test_cache_is_written_when_a_stream_with_a_history_opens(gateway, visits):
    directory = get_data_directory(gateway) / history_files.DIRECTORY_NAME
    assert list_index_files(gateway) and not directory.exists()
    assert os.getpriority(os.PRIO_PROCESS, find_query_pid(gateway)) == 19
    async with gateway.open_stream(filter="history.count > 0", start="latest"):
        await wait_until(lambda: all((directory / path.stem).exists() for path in list_index_files(gateway)))


async def test_histories_are_computed_at_the_priority_of_the_streams(gateway, visits):
    """K940. At nice 19, the query process gets 1.5% of a busy core."""
    async with gateway.open_stream(filter="history.count > 0", start="latest"):
        directory = get_data_directory(gateway) / history_files.DIRECTORY_NAME
        await wait_until(directory.exists)
    await gateway.wait_for_status(200, "/v1/alerts", limit=1)
    pids = find_query_pid(gateway), gateway.process.pid
    assert len({(os.getpriority(os.PRIO_PROCESS, pid), os.getsid(pid)) for pid in pids}) == 1
