"""A relay and its store process fail together, and never leave two writers on one directory."""

import asyncio
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from polaris_relay.model.errors import RetryableError
from polaris_relay.node.store_process import run_store_process
from tests.storage.samples import SampleFile, list_held_blocks, read_content

RELAY_SCRIPT = """
import asyncio, pathlib, sys
from polaris_relay.node.store_process import run_store_process

async def hold_store():
    async with run_store_process("relay", pathlib.Path(sys.argv[1]), None):
        print("open", flush=True)
        await asyncio.Event().wait()

asyncio.run(hold_store())
"""


@pytest.fixture
def started_processes(monkeypatch):
    processes, start_process = [], subprocess.Popen

    def record_process(*arguments, **options):
        processes.append(start_process(*arguments, **options))
        return processes[-1]

    monkeypatch.setattr(subprocess, "Popen", record_process)
    return processes


async def test_killed_store_process_fails_every_call_and_loses_no_block(tmp_path, started_processes):
    sample = SampleFile()
    async with asyncio.timeout(60), run_store_process("relay", tmp_path, None) as store:
        await store.write_chunk(*sample.create_chunk(0, 2))
        started_processes[0].send_signal(signal.SIGSTOP)
        writes = [store.write_chunk(*SampleFile(f"{index}.fits").create_chunk()) for index in range(20)]
        results = asyncio.gather(*writes, return_exceptions=True)
        await asyncio.sleep(0)
        started_processes[0].kill()
        assert all(isinstance(result, RetryableError) for result in await results)
        await store.wait_until_stopped()
    async with run_store_process("relay", tmp_path, None) as store:
        assert await list_held_blocks(store, sample) == [0, 1]


async def test_second_store_opens_only_after_the_first_relay_is_killed(tmp_path):
    sample = SampleFile(size=5_000_000)

    async def store_sample():
        async with run_store_process("relay", tmp_path, None) as store:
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


@pytest.mark.skipif(sys.platform != "linux", reason="requires /proc")
async def test_store_process_runs_without_thread_caches(tmp_path, started_processes, monkeypatch):
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.top_pad=131072")
    async with run_store_process("relay", tmp_path, None):
        assert (
            b"glibc.malloc.tcache_count=0" in Path(f"/proc/{started_processes[0].pid}/environ").read_bytes()
        )
