"""The pool names a broken installation before any image arrives."""

import pytest

from polaris_relay.pipeline.pool import WorkerPool
from polaris_relay.testbed.site_pipeline import register_pipelines
from tests.polling import wait_until


@pytest.mark.slow
@pytest.mark.parametrize(
    ("module_name", "expected_ids"), [("numba", {"builtin-1", "other-1"}), ("other_pipeline", {"other-1"})]
)
async def test_import_error_is_reported_until_the_installation_is_repaired(
    tmp_path, monkeypatch, module_name, expected_ids
):
    environment = register_pipelines(tmp_path, {"other-1": "other_pipeline:detect_changes"})
    monkeypatch.setenv("PYTHONPATH", environment["PYTHONPATH"])
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "other_pipeline.py").write_text("detect_changes = None")
    (tmp_path / f"{module_name}.py").write_text("raise ImportError('libabsent.so.1: no such file')")
    pool = WorkerPool(1, {})
    await pool.start()
    try:
        await wait_until(pool.get_errors, timeout_s=200)
        assert set(pool.get_errors()) == expected_ids
        assert all("libabsent.so.1: no such file" in error for error in pool.get_errors().values())
        (tmp_path / f"{module_name}.py").unlink()
        (tmp_path / "other_pipeline.py").write_text("detect_changes = None")
        await wait_until(lambda: not pool.get_errors(), timeout_s=200)
    finally:
        await pool.close()
