"""The only module that imports `polaris_subtraction`. It lists what the relay uses of that package."""

from polaris_subtraction import (
    StampCutter,
    compile_loops,
    detect_changes,
    locate_in_reference,
    measure_relation,
    register_reference,
)

__all__ = [
    "StampCutter",
    "compile_loops",
    "detect_changes",
    "locate_in_reference",
    "measure_relation",
    "register_reference",
]
