"""A pipeline that crashes at one processing site, or at both. All times are virtual."""

import pytest
from msgspec.structs import replace

from polaris_relay.model.batch import DetectorResult, DetectorStatus, Problem
from polaris_relay.model.partner import Partner
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.testbed.simulation.cluster import MAIN, Scope
from tests.publication.recording import BASE_GATEWAY, OCEAN_LINKS, RecordingCluster

CRASH_REASON = "attempt 3 of 3 failed on D0.fits: OSError: no model file"


def fail_file(result):
    return DetectorResult(result.detector, DetectorStatus.FAILED, CRASH_REASON)


def fail_extension(result):
    return replace(result, problems=(Problem(DetectorStatus.FAILED, CRASH_REASON, "CCD1"),))


def inject_failures(cluster, **transforms_by_site):
    send_message = cluster.network.send_message

    def transform_results(source, outgoing):
        transform = transforms_by_site.get(cluster.config.nodes[source].site)
        if transform and isinstance(outgoing.message, ProcessResults):
            results = [(task, transform(result)) for task, result in outgoing.message.results]
            cluster.checker.failing_files.update(task.science for task, _ in results)
            outgoing = replace(outgoing, message=ProcessResults(results))
        send_message(source, outgoing)

    cluster.network.send_message = transform_results


@pytest.mark.parametrize("transform", [fail_file, fail_extension])
@pytest.mark.parametrize(("ledger_count", "standby_mode"), [(1, "hot"), (3, "hot"), (1, "on_demand")])
@pytest.mark.parametrize("partner", Partner)
@pytest.mark.parametrize(("broken_site", "working_site"), [("main", "base"), ("base", "main")])
def test_result_of_the_slower_site_without_crashes_is_committed(
    broken_site, working_site, partner, ledger_count, standby_mode, transform
):
    cluster = RecordingCluster(ledger_count=ledger_count, standby_mode=standby_mode)
    inject_failures(cluster, **{broken_site: transform})
    cluster.delay_results(working_site, 20.0)
    image_id = cluster.submit_image_once(partner).key.object_id
    cluster.wait_until(lambda: cluster.checker.published, "the batch", 25.0)
    assert cluster.checker.published[image_id].summary.processing_site == working_site


def test_late_image_also_waits_for_the_result_without_crashes():
    cluster = RecordingCluster(Scope.SYSTEM)
    inject_failures(cluster, main=fail_file)
    cluster.cut_links("summit-base")
    image_id = cluster.submit_object().key.object_id
    cluster.scheduler.advance_clock(70.0)
    cluster.delay_results("base", 45.0)
    cluster.cut_links()
    cluster.wait_for_commit()
    assert cluster.checker.published[image_id].summary.processing_site == "base"


def test_file_that_crashes_the_pipeline_at_both_sites_delays_the_batch_only_until_the_failover():
    cluster = RecordingCluster()
    inject_failures(cluster, main=fail_file, base=fail_file)
    assert cluster.publish_image()[1] < 3.0


@pytest.mark.parametrize(("is_reachable", "max_latency_s"), [(True, 45.0), (False, 1.0)])
def test_result_with_crashes_meets_the_deadline_if_the_other_site_has_none(is_reachable, max_latency_s):
    cluster = RecordingCluster()
    inject_failures(cluster, base=fail_file)
    cluster.network.add_filter(ProcessResults, destination=MAIN)
    cluster.cut_links(*() if is_reachable else OCEAN_LINKS)
    assert cluster.publish_image([BASE_GATEWAY])[1] < max_latency_s


def test_image_near_its_deadline_gets_late_alerts_instead_of_failed_detectors():
    cluster = RecordingCluster(Scope.SYSTEM)
    inject_failures(cluster, main=fail_file)
    cluster.delay_results("main", 55.0)
    cluster.delay_results("base", 62.0)
    image_id = cluster.submit_object().key.object_id
    cluster.wait_until(lambda: cluster.checker.published, "the batch", 65.0)
    assert cluster.checker.published[image_id].summary.processing_site == "base"
