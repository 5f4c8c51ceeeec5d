from polaris_relay.pipeline.processes import WorkerProcess, create_fork_server
from polaris_relay.testbed.precompilation import compile_pipeline


async def test_relay_compiles_nothing_after_precompilation(tmp_path, monkeypatch):
    def list_cache_files():
        return {path: path.stat().st_mtime_ns for path in tmp_path.rglob("*.nbc")}

    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path))
    await compile_pipeline()
    assert (expected_files := list_cache_files())
    fork_server = create_fork_server(cache_budget_bytes=0)
    await (worker := WorkerProcess(fork_server, 0)).connect()
    worker.disconnect()
    await fork_server.stop()
    assert list_cache_files() == expected_files
