"""The summit gives an image its program once. All times are virtual."""

import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import ProgramConfig
from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.errors import ConflictError, RetryableError
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.programs import ProgramTerms
from polaris_relay.protocol.ingest_messages import SubmissionUpdate
from polaris_relay.testbed.simulation.camera import Submission
from polaris_relay.testbed.simulation.cluster import MAIN, SUMMIT
from tests.simulation.test_declarations import NAMES, erase_summit_ledger
from tests.simulation.test_sealing import FILE_SIZES, REPLICAS, create_cluster, upload_once, wait_for_manifest


def create_client(submission, exposure, **fields):
    files = [DeclaredFile(name, fingerprint=file.digest) for name, file in submission.files.items()]
    declaration = Declaration(submission.key, exposure, files, **fields)
    return Submission(submission.key, submission.files, declaration=declaration)


@pytest.mark.parametrize("clock_error_s", [-1e6, 1e6])
def test_embargo_starts_by_the_summit_clock_whatever_the_camera_sends(clock_error_s):
    cluster = create_cluster()
    cluster.config.programs["deep"] = ProgramConfig(80, True)
    submission, now = cluster.camera.create_submission(), cluster.ledgers[SUMMIT].get_wall_time()
    exposure = Exposure(
        max(0, now + clock_error_s), program="deep", program_terms=ProgramTerms(0, revision=9)
    )
    upload_once(cluster, create_client(submission, exposure))
    terms = wait_for_manifest(cluster, submission, MAIN).exposure.program_terms
    assert terms == ProgramTerms(pytest.approx(now, abs=0.5), 80, True)


@pytest.mark.parametrize("stalled_count", [0, 2, len(NAMES)], ids=["sealed", "open", "no files"])
@pytest.mark.parametrize("loses_disk", [False, True])
def test_resubmission_neither_changes_nor_drops_the_program(stalled_count, loses_disk):
    cluster = create_cluster()
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    exposure = Exposure(cluster.ledgers[SUMMIT].get_wall_time(), program="deep")
    first = create_client(submission, exposure, is_single_host=True, camera_id="first")
    upload_once(cluster, first, stalled=NAMES[:stalled_count])
    if loses_disk:
        cluster.scheduler.advance_clock(5.0)
        erase_summit_ledger(cluster)
    fields = {"is_single_host": True, "camera_id": "second"}
    with pytest.raises(ConflictError, match="program='deep', which cannot change to 'wide'"):
        upload_once(cluster, create_client(submission, replace(exposure, program="wide"), **fields))
    unstated = replace(exposure, program=None)
    upload_once(cluster, create_client(submission, unstated, default_program="wide", **fields))
    assert wait_for_manifest(cluster, submission).exposure.program == "deep"


def test_replica_of_release_0_6_gets_no_submission_with_a_program(monkeypatch):
    """It would stop at the record, which it cannot decode."""
    cluster, old_name = create_cluster(3), REPLICAS[2]
    replicas = cluster.ledgers[old_name].machine.context.replicas
    create_heartbeat = replicas._create_heartbeat
    monkeypatch.setattr(
        replicas, "_create_heartbeat", lambda live: replace(create_heartbeat(live), protocol_version=2)
    )
    cluster.scheduler.advance_clock(5.0)
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    client = create_client(submission, Exposure(cluster.ledgers[SUMMIT].get_wall_time(), program="deep"))
    ingest = cluster.ledgers[SUMMIT].machine.ingest
    with pytest.raises(RetryableError, match=f"program='deep'.*{old_name} runs release 0.6.0"):
        ingest.declare_object(client.declaration, cluster.scheduler.now)
    wait_for_manifest(cluster, upload_once(cluster))

    cluster.ledgers[old_name].crash_process()
    cluster.scheduler.advance_clock(10.0)
    outbox, destinations = cluster.ledgers[SUMMIT].machine.context.outbox, set()
    send = outbox.send

    def record_update(destination, message, *arguments):
        destinations.update([destination] * isinstance(message, SubmissionUpdate))
        send(destination, message, *arguments)

    monkeypatch.setattr(outbox, "send", record_update)
    assert wait_for_manifest(cluster, upload_once(cluster, client)).exposure.program == "deep"
    assert destinations == {REPLICAS[1]}


def test_public_image_cannot_become_private():
    cluster = create_cluster()
    submission = upload_once(cluster)
    exposure = replace(wait_for_manifest(cluster, submission).exposure, program="deep")
    with pytest.raises(ConflictError, match="without a program"):
        upload_once(cluster, create_client(submission, exposure))


@pytest.mark.parametrize("programs", [(None, "deep"), ("deep", None)])
def test_program_from_either_replica_applies(programs):
    cluster = create_cluster(3)
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    exposure = Exposure(cluster.ledgers[REPLICAS[0]].get_wall_time())
    hosts = [create_client(submission, exposure, default_program=program) for program in programs]
    for host, ledger in zip(hosts, REPLICAS, strict=False):
        host.stalled_names = {NAMES[0]}
        cluster.camera.submit_once(host, cluster.ledgers[ledger])
    cluster.scheduler.advance_clock(2.0)
    upload_once(cluster, hosts[0], ledger=REPLICAS[0])
    assert wait_for_manifest(cluster, submission, MAIN).exposure.program == "deep"
