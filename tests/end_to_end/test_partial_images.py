"""What the commands do with an image that lacks a declared file."""

import json
from pathlib import Path

import pytest

from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.ingest import IngestClient
from polaris_relay.config.file import load_config
from polaris_relay.model.api import Milestone
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind

pytestmark = pytest.mark.slow


def test_partial_image_fails_every_check_until_its_files_arrive_or_are_abandoned(cluster, tmp_path):
    key, paths = ObjectKey(ObjectKind.IMAGE, "partial"), sorted((cluster.frames_directory / "0").iterdir())
    missing_names = [path.name for path in paths[4:]]
    with IngestClient(load_config(Path(cluster.description["config"])), tmp_path / "journal") as camera:
        handle = camera.upload_files(camera.declare_object(create_declaration(key, paths)), paths[:4])
        with pytest.raises(RetryableError, match="not saved yet: partial: 2 declared files"):
            camera.wait_for_milestone(handle, Milestone.SAVED, timeout_s=5)
    result = cluster.run_command("verify", "--image", "partial", "--json")
    assert result.returncode == 1
    problem = {"subject": "image/partial", "problem": "partial", "file_names": missing_names}
    assert any(
        problem.items() <= item.items() for item in json.loads(result.stdout)["sites"]["summit"]["problems"]
    )
    assert "partial" in cluster.read_error("fetch", "partial", "--output", tmp_path / "files")
    option = "--submission", handle.submission_id.hex()
    assert " ".join(option) in cluster.read_error("abandon", "partial", missing_names[0])
    assert "still lacks 1 more" in cluster.read_error("abandon", "partial", missing_names[0], *option)

    outcome = cluster.read_json("ingest", paths[5], "--image-id", "partial", "--wait", "saved")
    assert (outcome["file_count"], outcome["saved"], outcome["partial"]) == (5, True, True)
    assert cluster.read_json("abandon", "partial", "--wait", "saved")["abandoned_files"] == missing_names[:1]
    result = cluster.run_command("fetch", "partial", "--output", tmp_path / "files")
    assert (result.returncode, len(list((tmp_path / "files").iterdir()))) == (0, 5)
    assert f"abandoned {missing_names[0]}" in result.stderr.decode()
    cluster.wait_for_archive("partial")
