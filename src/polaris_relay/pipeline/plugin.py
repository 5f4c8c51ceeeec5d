"""The public names of the plug-in interface. See docs/pipelines.md."""

from polaris_relay.plugin.interface import (
    AlertFlag,
    Detections,
    Header,
    Image,
    Parameters,
    Pipeline,
    Pixels,
    accept_any_reference_shape,
    declare_extra_fields,
)

__all__ = [
    "AlertFlag",
    "Detections",
    "Header",
    "Image",
    "Parameters",
    "Pipeline",
    "Pixels",
    "accept_any_reference_shape",
    "declare_extra_fields",
]
