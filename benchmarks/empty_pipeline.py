"""A pipeline that finds nothing, so that subtraction does not limit a benchmark of the control path."""

from polaris_relay.pipeline.plugin import Detections, Image, Parameters


def detect_no_changes(science: Image, reference: Image, parameters: Parameters) -> Detections:
    return Detections(x=[], y=[], flux=[], flux_error=[])


vars(detect_no_changes)["measures_relation"] = True  # The relay would otherwise register the images.
