"""The worker pool and the plug-in mechanism, with real processes."""

import asyncio
import contextlib
import itertools
import os
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

import msgspec
import numpy as np
import pytest
from astropy.io import fits

from polaris_relay.model.batch import DETECTION_FIELDS, DetectorStatus
from polaris_relay.model.errors import ConfigError, InvalidInputError, RetryableError
from polaris_relay.pipeline.cutout_types import CutoutPosition
from polaris_relay.pipeline.pool import (
    MAX_ATTEMPTS,
    MAX_CRASHED_EXTENSIONS,
    CorruptInputError,
    WorkerPool,
)
from polaris_relay.pipeline.processes import WorkerProcess
from polaris_relay.pipeline.registry import ENTRY_POINT_GROUP, list_pipeline_ids
from polaris_relay.testbed.site_pipeline import SITE_PIPELINE_ID, install_site_pipeline, register_pipelines
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from polaris_relay.testbed.sky.scoring import score_results
from tests.pipeline.frames import create_task, flip_bit_silently
from tests.polling import wait_until
from tests.storage.samples import flip_bit

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "sep-pipeline"
FAULTS = [("kill", 2), ("hang", 1), ("raise", 1), ("kill", 9), ("hang", 9), ("raise", 9), ("nan", 9)]


@pytest.fixture(autouse=True)
def install_plugins(tmp_path, monkeypatch):
    project = tomllib.loads((EXAMPLE_DIRECTORY / "pyproject.toml").read_text())["project"]
    names = ["logging", *(f"{fault}-{count}" for fault, count in FAULTS)]
    targets = (
        dict.fromkeys(names, "faulty_plugin:detect_changes") | project["entry-points"][ENTRY_POINT_GROUP]
    )
    monkeypatch.setenv("PYTHONPATH", f"{Path(__file__).parent}{os.pathsep}{EXAMPLE_DIRECTORY}")
    environment = register_pipelines(tmp_path, targets | {"broken": "absent_module:detect_changes"})
    monkeypatch.setenv("PYTHONPATH", environment["PYTHONPATH"])


@pytest.fixture
def exposure(tmp_path):
    return SyntheticSky(PROFILES["tiny"], 3).write_exposure(tmp_path / "science", 0)


@pytest.fixture
def pairs(tmp_path, exposure):
    references = SyntheticSky(PROFILES["tiny"], 3).write_reference(tmp_path / "reference")
    return list(zip(exposure.paths, references, strict=True))


@contextlib.asynccontextmanager
async def start_pool(worker_count=1, parameters=None, **options):
    pool = WorkerPool(worker_count, parameters or {}, **options)
    await pool.start()
    try:
        yield pool
    finally:
        await pool.close()


def run_pair(pool, pair, pipeline_id="builtin-1", order=(0, 0.0)):
    return asyncio.create_task(pool.run_task(create_task(*pair, pipeline_id), *pair, order))


def read_calls(log_path: Path) -> list[list[str]]:
    return [line.split() for line in log_path.read_text().splitlines()] if log_path.exists() else []


def is_running(process_id: str) -> bool:
    state = subprocess.run(["ps", "-o", "stat=", "-p", process_id], capture_output=True, text=True).stdout
    return state.strip()[:1] not in ("", "Z")


async def test_results_are_identical_for_any_worker_count_and_order(pairs):
    async with start_pool(1) as single, start_pool(3) as multiple:
        expected = await asyncio.gather(*(run_pair(single, pair) for pair in pairs))
        actual = await asyncio.gather(*(run_pair(multiple, pair) for pair in reversed(pairs)))
    assert actual[::-1] == expected
    assert all(result.alert_count > 0 for result in expected)


async def test_worker_reads_the_memory_copy_in_place_of_the_stored_file(tmp_path, pairs):
    task, (science_path, reference_path) = create_task(*pairs[0]), pairs[0]
    async with start_pool() as pool:
        expected = await run_pair(pool, pairs[0])
        copy_path = science_path.rename(tmp_path / "copy")
        assert await pool.run_task(task, science_path, reference_path, (0, 0.0), copy_path) == expected
        with pytest.raises(CorruptInputError):
            await pool.run_task(task, science_path, reference_path, (0, 0.0))


async def test_plugin_gets_the_intact_memory_copy_of_a_corrupt_file(tmp_path, pairs):
    task, (science_path, reference_path) = create_task(*pairs[0], "logging"), pairs[0]
    copy_path, log_path = tmp_path / "copy", tmp_path / "calls"
    copy_path.write_bytes(science_path.read_bytes())
    flip_bit(science_path, science_path.stat().st_size // 2)
    parameters = {"log_path": str(log_path), "fault": "digest", "fault_count": 9}
    async with start_pool(1, {"logging": parameters}) as pool:
        with pytest.raises(CorruptInputError):
            await pool.run_task(task, science_path, reference_path, (0, 0.0))
        assert not read_calls(log_path)
        result = await pool.run_task(task, science_path, reference_path, (0, 0.0), copy_path)
    assert result.problems[0].reason == task.science.digest.hex()


async def test_plugin_that_writes_to_its_paths_changes_no_stored_file(tmp_path, pairs):
    expected_contents, log_path = [path.read_bytes() for path in pairs[0]], tmp_path / "calls"
    parameters = {"log_path": str(log_path), "fault": "overwrite", "fault_count": 9}
    async with start_pool(1, {"logging": parameters}) as pool:
        results = [await run_pair(pool, pairs[0], "logging") for _ in range(2)]
    assert [path.read_bytes() for path in pairs[0]] == expected_contents
    assert not list(tmp_path.rglob("*.cat"))
    for result in results:
        sizes = np.frombuffer(result.detections, DETECTION_FIELDS)["psfFlux"]
        assert sorted(sizes) == sorted(map(len, expected_contents))
    assert not any(Path(call[3]).parent.exists() for call in read_calls(log_path))


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has child subreapers")
@pytest.mark.parametrize("fault", ["hang", "kill", "raise", "refuse", "none"])
async def test_job_leaves_no_descendant_and_no_private_copy(tmp_path, pairs, fault):
    log_path, child_log_path = tmp_path / "calls", tmp_path / "children"
    parameters = {"log_path": str(log_path), "child_log_path": str(child_log_path), "timeout_s": 1}
    async with start_pool(1, {"logging": parameters | {"fault": fault, "fault_count": 9}}) as pool:
        result = await run_pair(pool, pairs[0], "logging")
        assert (result.status is DetectorStatus.FAILED) == (fault != "none")
        process_ids = child_log_path.read_text().split()
        assert process_ids and not any(map(is_running, process_ids))
        await wait_until(lambda: not any(Path(call[3]).parent.exists() for call in read_calls(log_path)))


async def test_process_that_the_import_starts_serves_later_jobs(tmp_path, pairs):
    log_path, helper_log_path = tmp_path / "calls", tmp_path / "helpers"
    parameters = {"log_path": str(log_path), "helper_log_path": str(helper_log_path)}
    async with start_pool(1, {"logging": parameters}) as pool:
        for _ in range(2):
            await run_pair(pool, pairs[0], "logging")
        assert len({call[0] for call in read_calls(log_path)}) == 1
        assert any(map(is_running, helper_log_path.read_text().split()))


@pytest.mark.parametrize(
    ("fault", "expected_reason"),
    [("stop", "no result within timeout_s"), ("retry", "catalog server is down"), ("config", "no gain for")],
)
async def test_plugin_that_never_succeeds_ends_in_a_named_failure(tmp_path, pairs, fault, expected_reason):
    parameters = {"log_path": str(tmp_path / "calls"), "fault": fault, "fault_count": 999}
    async with start_pool(
        1, {"logging": parameters | {"timeout_s": 0.02 if fault == "stop" else 60}}
    ) as pool:
        result = await asyncio.wait_for(run_pair(pool, pairs[0], "logging"), 120)
    assert result.status is DetectorStatus.FAILED and expected_reason in result.reason


async def test_import_error_on_one_detector_ends_in_a_named_failure(tmp_path, pairs):
    parameters = {"log_path": str(tmp_path / "calls"), "fault": "import", "fault_count": 999}
    async with start_pool(1, {"logging": parameters}) as pool:
        result = await run_pair(pool, pairs[0], "logging")
    assert result.status is DetectorStatus.FAILED and "optional_deblender" in result.reason
    assert result.list_problems()[0].is_crash, "only a crash waits for the other site's result"


async def test_queued_tasks_run_in_order_and_cancelled_ones_do_not_run(tmp_path, pairs):
    log_path = tmp_path / "calls"
    async with start_pool(1, {"logging": {"log_path": str(log_path)}}) as pool:
        orders = [(2, 0.0), (1, 9.0), (0, 0.0), (1, 3.0)]
        tasks = [run_pair(pool, pair, "logging", order) for pair, order in zip(pairs, orders, strict=False)]
        await asyncio.sleep(0)
        tasks.pop(2).cancel()
        results = await asyncio.gather(*tasks)
    calls = read_calls(log_path)
    assert [name[:4] for *_, name, _ in calls] == ["D003", "D001", "D000"]
    worker_niceness = np.frombuffer(results[0].detections, DETECTION_FIELDS)["psfFlux"][0] - 100
    assert worker_niceness == os.nice(0)
    assert not any(map(is_running, calls[0][:2]))


@pytest.mark.parametrize("fault", ["kill", "hang", "raise", "refuse"])
async def test_fault_in_a_shared_call_is_charged_to_its_own_detector(tmp_path, pairs, fault):
    log_path = tmp_path / "calls"
    parameters = {"log_path": str(log_path), "fault": fault, "faulty_detector": "D002", "timeout_s": 1.2}
    async with start_pool(1, {"logging": parameters}) as pool:
        await run_pair(pool, pairs[0], "logging")
        results = await asyncio.gather(*(run_pair(pool, pair, "logging") for pair in pairs))
    assert [result.detector[:4] for result in results if result.status is not DetectorStatus.OK] == ["D002"]
    attempt_count = sum(call[2].startswith("D002") for call in read_calls(log_path))
    assert attempt_count == (1 if fault == "refuse" else MAX_ATTEMPTS)


async def test_job_that_hangs_delays_no_other_job_of_its_call(tmp_path, pairs):
    log_path = tmp_path / "calls"
    parameters = {"log_path": str(log_path), "fault": "hang", "faulty_detector": "D001", "timeout_s": 500}
    async with start_pool(2, {"logging": parameters}) as pool:
        tasks = [run_pair(pool, pair, "logging") for pair in pairs]
        await asyncio.wait_for(asyncio.gather(tasks[0], *tasks[2:]), 120)
        assert not tasks[1].done()


async def test_small_jobs_share_calls(monkeypatch, pairs):
    job_counts, run_jobs = [], WorkerProcess.run_jobs

    def record_call(worker, jobs, *limits):
        job_counts.append(len(jobs))
        return run_jobs(worker, jobs, *limits)

    monkeypatch.setattr(WorkerProcess, "run_jobs", record_call)
    async with start_pool() as pool:
        await asyncio.gather(*(run_pair(pool, pair) for pair in pairs))
    assert job_counts[0] == len(pairs)


@pytest.mark.parametrize("is_prepared", [False, True], ids=["recurring", "prepared"])
async def test_cached_reference_is_not_read_again(pairs, is_prepared):
    task, reference = create_task(*pairs[0]), pairs[0][1]
    async with start_pool() as pool:
        expected = await run_pair(pool, pairs[0])
    async with start_pool(reference_cache_bytes=10**7) as pool:
        await pool.compute_cutouts(task, *pairs[0], [], (0, 0))
        if is_prepared:
            pool.prepare_reference(task.reference, reference, None)
            await asyncio.sleep(0)
            await run_pair(pool, pairs[1])
        for _ in range(0 if is_prepared else 2):
            assert await run_pair(pool, pairs[0]) == expected
        flip_bit_silently(reference)
        assert await pool.run_task(task, *pairs[0], (0, 0)) == expected


async def test_worker_with_a_full_cache_leaves_the_preparations_to_the_others(pairs):
    async with start_pool(2, reference_cache_bytes=2 * 500_000) as pool:  # Two references for each worker.
        for count, pair in enumerate(pairs[:4], 1):
            pool.prepare_reference(create_task(*pair).reference, pair[1], None)
            await wait_until(lambda count=count: pool.counters["prepared_references"] == count)


async def test_transient_faults_are_retried_and_persistent_ones_fail_the_detector(tmp_path, pairs):
    parameters = {
        f"{fault}-{count}": {
            "log_path": str(tmp_path / f"{fault}-{count}"),
            "fault": fault,
            "fault_count": count,
        }
        for fault, count in FAULTS
    }
    parameters["hang-1"]["timeout_s"], parameters["hang-9"]["timeout_s"] = 3, 1
    async with start_pool(3, parameters) as pool:
        results = await asyncio.gather(*(run_pair(pool, pairs[0], name) for name in parameters))
        assert [result.status for result in results] == [DetectorStatus.OK] * 3 + [DetectorStatus.FAILED] * 4
        expected_reasons = ["process died", "timeout_s=1", "ZeroDivisionError: bad flat field", "not finite"]
        for result, expected in zip(results[3:], expected_reasons, strict=True):
            assert expected in result.reason
        assert len(read_calls(tmp_path / "kill-9")) == 3
        assert not any(is_running(call[0]) for call in read_calls(tmp_path / "hang-9"))
        assert (await run_pair(pool, pairs[0])).status is DetectorStatus.OK


@pytest.mark.parametrize(
    ("fault", "fault_count", "expected"),
    [("stop", 3, DetectorStatus.OK), ("spin", 99, DetectorStatus.FAILED)],
)
@pytest.mark.skipif(sys.platform != "linux", reason="CPU time is read from /proc")
async def test_timeouts_fail_a_detector_only_if_its_worker_was_not_starved(
    tmp_path, pairs, fault, fault_count, expected
):
    parameters = {"log_path": str(tmp_path / "calls"), "fault": fault, "fault_count": fault_count}
    async with start_pool(1, {"logging": parameters | {"timeout_s": 0.3}}) as pool:
        assert (await run_pair(pool, pairs[0], "logging")).status is expected


@pytest.mark.skipif(sys.platform != "linux", reason="resident memory is read from /proc")
async def test_idle_worker_faults_in_its_memory_for_a_large_file(tmp_path, pairs):
    log_path = tmp_path / "calls"
    async with start_pool(2, {"logging": {"log_path": str(log_path)}}) as pool:
        await run_pair(pool, pairs[0], "logging")
        statm_path = Path(f"/proc/{read_calls(log_path)[0][0]}/statm")

        def read_resident_bytes() -> int:
            return int(statm_path.read_text().split()[1]) * os.sysconf("SC_PAGESIZE")

        expected_bytes = read_resident_bytes() + 128_000_000
        for _ in range(2):
            pool.prepare_worker(32_000_000)
        assert (await run_pair(pool, pairs[0])).alert_count > 0
        await wait_until(lambda: read_resident_bytes() > expected_bytes)


async def test_pool_recovers_from_the_death_of_an_idle_worker_or_the_fork_server(tmp_path, pairs):
    log_path = tmp_path / "calls"
    async with start_pool(1, {"logging": {"log_path": str(log_path)}}) as pool:
        expected = await run_pair(pool, pairs[0], "logging")
        for process_count in 1, 2:
            for process_id in read_calls(log_path)[-1][:process_count]:
                os.kill(int(process_id), signal.SIGKILL)
            assert await run_pair(pool, pairs[0], "logging") == expected


async def test_pool_replaces_a_killed_fork_server_that_has_no_exit_status_yet(tmp_path, pairs, monkeypatch):
    log_path = tmp_path / "calls"
    async with start_pool(1, {"logging": {"log_path": str(log_path)}}) as pool:
        expected = await run_pair(pool, pairs[0], "logging")
        monkeypatch.setattr("subprocess.Popen.poll", lambda process: None)
        for process_id in read_calls(log_path)[-1][:2]:
            os.kill(int(process_id), signal.SIGKILL)
        assert await run_pair(pool, pairs[0], "logging") == expected


_RELAY_SCRIPT = """
import asyncio, sys, msgspec
from polaris_relay.model.manifest import DetectorTask
from polaris_relay.pipeline.pool import WorkerPool
assert not {"astropy", "cv2", "numba", "scipy"} & sys.modules.keys()
async def main(log_path, task, *paths):
    pool = WorkerPool(1, {"hang-9": {"log_path": log_path, "fault": "hang", "fault_count": 9}})
    await pool.start()
    await pool.run_task(msgspec.json.decode(task, type=DetectorTask), *paths, (0, 0))
asyncio.run(main(*sys.argv[1:]))
"""


async def test_busy_worker_ends_when_its_relay_is_killed(tmp_path, pairs):
    log_path = tmp_path / "calls"
    task = msgspec.json.encode(create_task(*pairs[0], "hang-9"))
    with subprocess.Popen([sys.executable, "-c", _RELAY_SCRIPT, log_path, task, *pairs[0]]) as relay:
        try:
            await wait_until(lambda: read_calls(log_path) or relay.poll() is not None, timeout_s=120)
            process_ids = read_calls(log_path)[0][:2]
            assert all(map(is_running, process_ids))
        finally:
            relay.kill()
    await wait_until(lambda: not any(map(is_running, process_ids)), timeout_s=120)


async def test_local_faults_raise_instead_of_failing_the_detector(pairs):
    science, reference = pairs[0]
    task = create_task(science, reference)
    async with start_pool() as pool:
        for pipeline_id in "not-installed", "broken":
            with pytest.raises(RetryableError, match=pipeline_id):
                await run_pair(pool, pairs[0], pipeline_id)
        assert (
            len(await pool.compute_cutouts(task, *pairs[0], [CutoutPosition(0, 5, 5)] * 512, (0, 0))) == 512
        )
        with pytest.raises(InvalidInputError, match="extension_index=4"):
            await pool.compute_cutouts(task, *pairs[0], [CutoutPosition(4, 5, 5)], (0, 0))
        reference.write_bytes(reference.read_bytes()[:-1] + b"x")
        with pytest.raises(CorruptInputError) as altered:
            await pool.run_task(task, *pairs[0], (0, 0))
        science.unlink()
        with pytest.raises(CorruptInputError) as absent:
            await pool.run_task(task, *pairs[0], (0, 0))
    assert (altered.value.file, absent.value.file) == (task.reference, task.science)


async def test_example_plugin_runs_beside_the_builtin_pipeline(pairs, exposure):
    async with start_pool(2) as pool:
        results = await asyncio.gather(*(run_pair(pool, pair, "sep-1") for pair in pairs))
        assert (await run_pair(pool, pairs[0])).detections != results[0].detections
    assert score_results(results, exposure.truth, min_snr=25).completeness > 0.85
    assert score_results(results, exposure.truth).purity > 0.85


async def test_site_pipeline_differs_by_site_and_is_absent_by_default(tmp_path, monkeypatch, pairs):
    assert "builtin-1" in list_pipeline_ids()
    assert SITE_PIPELINE_ID not in list_pipeline_ids()
    results = []
    for site in "base", "main":
        for name, value in install_site_pipeline(tmp_path, site).items():
            monkeypatch.setenv(name, value)
        async with start_pool() as pool:
            results.append(await run_pair(pool, pairs[0], SITE_PIPELINE_ID))
    assert results[0].alert_count == results[1].alert_count > 0
    assert results[0].detections != results[1].detections


def test_invalid_timeout_names_its_key():
    with pytest.raises(ConfigError, match=r"pipelines\.sep-1\.timeout_s"):
        WorkerPool(1, {"sep-1": {"timeout_s": "long"}})


def write_mosaic(path, healthy_flags):
    hdus = [fits.ImageHDU(np.ones((8, 8)), name=f"CCD{index}") for index in range(len(healthy_flags))]
    for hdu in itertools.compress(hdus, healthy_flags):
        hdu.header["HEALTHY"] = "yes"
    fits.HDUList([fits.PrimaryHDU(), *hdus]).writeto(path)
    return path, path


@pytest.mark.parametrize(("fault", "expected_reason"), [("kill", "died"), ("hang", "no result within")])
async def test_crash_or_timeout_in_an_extension_fails_only_that_extension(tmp_path, fault, expected_reason):
    parameters = {"log_path": str(tmp_path / "calls"), "fault": fault, "first_faulty_hdu": 1, "timeout_s": 1}
    async with start_pool(1, {"logging": parameters}) as pool:
        result = await run_pair(pool, write_mosaic(tmp_path / "mosaic.fits", [1, 0, 1, 0]), "logging")
    assert (result.status, result.extension_counts) == (DetectorStatus.OK, (1, 0, 1, 0))
    failures = [problem for problem in result.problems if problem.status is DetectorStatus.FAILED]
    assert [problem.extension for problem in failures] == ["CCD1", "CCD3"]
    assert all(expected_reason in problem.reason for problem in failures)


async def test_attempts_are_bounded_if_every_extension_crashes(tmp_path):
    parameters = {"log_path": str(tmp_path / "calls"), "fault": "kill", "first_faulty_hdu": 1}
    async with start_pool(1, {"logging": parameters}) as pool:
        result = await run_pair(pool, write_mosaic(tmp_path / "mosaic.fits", [0] * 30), "logging")
    assert result.status is DetectorStatus.FAILED
    assert len(read_calls(tmp_path / "calls")) == MAX_ATTEMPTS + MAX_CRASHED_EXTENSIONS


def install_module(directory, monkeypatch, source):
    """Install the pipeline "custom", whose module has the text `source`."""
    directory.mkdir()
    (directory / "custom_plugin.py").write_text(source)
    environment = register_pipelines(directory, {"custom": "custom_plugin:detect_changes"})
    monkeypatch.setenv("PYTHONPATH", f"{directory}{os.pathsep}{environment['PYTHONPATH']}")


@pytest.mark.parametrize(
    "source", ["import os; os.kill(os.getpid(), 9)", "raise SystemExit", "import absent_module"]
)
async def test_import_that_fails_in_any_way_fails_no_detector(tmp_path, monkeypatch, pairs, source):
    install_module(tmp_path / "custom", monkeypatch, source)
    async with start_pool() as pool:
        with pytest.raises(RetryableError, match="import"):
            await run_pair(pool, pairs[0], "custom")


async def test_import_does_not_count_toward_the_timeout_of_a_run(tmp_path, monkeypatch, pairs):
    source = "import time; time.sleep(2); from polaris_relay.pipeline.builtin import detect_changes"
    install_module(tmp_path / "custom", monkeypatch, source)
    async with start_pool(1, {"custom": {"timeout_s": 1.5}}) as pool:
        assert (await run_pair(pool, pairs[0], "custom")).alert_count > 0


async def test_wrong_parameter_fails_no_detector(pairs):
    async with start_pool(1, {"builtin-1": {"treshold_sigma": 9}}) as pool:
        with pytest.raises(RetryableError, match="treshold_sigma"):
            await run_pair(pool, pairs[0])


async def test_wrong_parameter_and_table_are_named_before_any_job():
    async with start_pool(
        0, {"builtin-1": {"treshold_sigma": 9}, "builtin_1": {"threshold_sigma": 9}}
    ) as pool:
        errors = await pool.check_pipelines()
    assert "treshold_sigma" in errors["builtin-1"]
    assert "[pipelines.builtin_1]" in errors["builtin_1"]
