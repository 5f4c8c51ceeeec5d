"""Derives a faster, lighter or shorter scenario from another."""

import bisect

from msgspec.structs import replace

from polaris_relay.testbed.scenario.definition import BurstTable, CameraTable, Scenario
from polaris_relay.testbed.sky import PROFILES

_MAX_EXPOSURE_COUNT = 10**7


def scale_scenario(scenario: Scenario, speedup: float) -> Scenario:
    """Divide the cadence and fault times by `speedup`, and multiply link rates by it. The deadline stays."""
    cameras = [
        replace(
            table,
            cadence_s=table.cadence_s / speedup,
            start_s=table.start_s / speedup,
            burst=table.burst and replace(table.burst, cadence_s=table.burst.cadence_s / speedup),
        )
        for table in scenario.cameras
    ]
    faults = tuple(
        replace(
            fault,
            at_s=fault.at_s / speedup,
            duration_s=fault.duration_s and fault.duration_s / speedup,
            change=replace(
                fault.change, rate_mbps=fault.change.rate_mbps and fault.change.rate_mbps * speedup
            ),
        )
        for fault in scenario.faults
    )
    cluster = replace(scenario.cluster, rate_scale=scenario.cluster.rate_scale * speedup)
    return replace(_replace_cameras(scenario, cameras), cluster=cluster, faults=faults)


def reduce_load(scenario: Scenario, fraction: float) -> Scenario:
    """Keep `fraction` of the subscribers, of each array's instruments, and of a lone camera's detectors."""

    def scale_count(count: int, ratio: float = fraction) -> int:
        return count and max(round(count * ratio), 1)

    def reduce_table(table: CameraTable) -> CameraTable:
        if table.instrument_count == 1:
            detector_count = table.detector_count or PROFILES[scenario.cluster.profile].detector_count
            frames = tuple(
                replace(frame, alert_count=frame.alert_count and scale_count(frame.alert_count))
                for frame in table.frames
            )
            return replace(table, detector_count=scale_count(detector_count), frames=frames)
        ratio, burst = scale_count(table.instrument_count) / table.instrument_count, table.burst
        if burst:
            counts = (scale_count(count, ratio) for count in (burst.start_index, burst.exposure_count))
            burst = BurstTable(next(counts), next(counts), burst.cadence_s / ratio)
        return replace(
            table,
            instrument_count=scale_count(table.instrument_count),
            exposure_count=scale_count(table.exposure_count, ratio),
            process_count=scale_count(table.process_count),
            burst=burst,
        )

    load = replace(
        scenario.load,
        subscriber_count=scale_count(scenario.load.subscriber_count),
        process_count=scale_count(scenario.load.process_count),
    )
    return replace(_replace_cameras(scenario, list(map(reduce_table, scenario.cameras))), load=load)


def remove_bursts(scenario: Scenario) -> Scenario:
    return _replace_cameras(scenario, [replace(table, burst=None) for table in scenario.cameras])


def set_duration(scenario: Scenario, duration_s: float) -> Scenario:
    """Take exposures for `duration_s`, at least one with each camera. Later faults are dropped."""

    def count_exposures(table: CameraTable) -> int:
        if not table.cadence_s:
            return table.exposure_count
        return max(bisect.bisect_left(range(_MAX_EXPOSURE_COUNT), duration_s, key=table.compute_readout_s), 1)

    cameras = [replace(table, exposure_count=count_exposures(table)) for table in scenario.cameras]
    faults = tuple(
        fault
        for fault in scenario.faults
        if (fault.after.image_index < cameras[0].exposure_count if fault.after else fault.at_s < duration_s)
    )
    return replace(_replace_cameras(scenario, cameras), faults=faults)


def _replace_cameras(scenario: Scenario, cameras: list[CameraTable]) -> Scenario:
    return replace(scenario, camera=cameras[0], arrays=tuple(cameras[1:]))
