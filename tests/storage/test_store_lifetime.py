"""A directory never has two open stores, and closing a store leaves no call waiting."""

import asyncio
import subprocess
import sys

import pytest

from polaris_relay.model.errors import RetryableError
from polaris_relay.storage.file_store import FileStore
from tests.storage.samples import SampleFile, read_content

RELAY_SCRIPT = """
import asyncio, pathlib, sys
from polaris_relay.storage.file_store import FileStore

async def hold_store():
    async with await FileStore.open(pathlib.Path(sys.argv[1])):
        print("open", flush=True)
        await asyncio.Event().wait()

asyncio.run(hold_store())
"""


async def test_closing_finishes_running_writes_and_fails_queued_ones(open_store, started_calls):
    store, samples = await open_store(), [SampleFile(f"{index}.fits") for index in range(20)]
    started_calls.may_run.clear()
    writes = [asyncio.create_task(store.write_chunk(*sample.create_chunk())) for sample in samples]
    closing = asyncio.create_task(store.close())
    with pytest.raises(RetryableError):
        await writes[-1]
    assert not closing.done()
    started_calls.may_run.set()
    await closing
    assert (await writes[0]).is_complete
    await asyncio.gather(*writes, return_exceptions=True)
    assert await read_content(await open_store(), samples[0]) == samples[0].content


async def test_second_store_opens_only_after_the_first_relay_is_killed(tmp_path):
    sample = SampleFile(size=5_000_000)

    async def store_sample():
        async with await FileStore.open(tmp_path) as store:
            await store.write_file(sample.key, sample.stream_content())
            return await read_content(store, sample)

    command = (sys.executable, "-c", RELAY_SCRIPT, tmp_path)
    relay = await asyncio.create_subprocess_exec(*command, stdout=subprocess.PIPE)
    try:
        assert await relay.stdout.readline() == b"open\n"
        task = asyncio.create_task(store_sample())
        await asyncio.wait([task], timeout=2)
        assert not task.done()
    finally:
        relay.kill()
        await relay.wait()
    assert await asyncio.wait_for(task, 60) == sample.content
