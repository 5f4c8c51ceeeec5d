"""The image subtraction that Polaris Relay ships as the pipeline "builtin-1". See docs/pipelines.md.

This package is an ordinary plug-in: it imports only the public plug-in interface of `polaris_relay`.
"""

from polaris_subtraction.detection import detect_changes
from polaris_subtraction.registration import register_reference
from polaris_subtraction.relation import locate_in_reference, measure_relation
from polaris_subtraction.stamps import StampCutter
from polaris_subtraction.warm_up import compile_loops

__all__ = [
    "StampCutter",
    "compile_loops",
    "detect_changes",
    "locate_in_reference",
    "measure_relation",
    "register_reference",
]
