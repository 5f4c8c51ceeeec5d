"""The only module that imports `polaris_subtraction`. It lists what the relay uses of that package."""

from polaris_subtraction import compile_loops, cut_stamps, detect_changes, register_reference

__all__ = ["compile_loops", "cut_stamps", "detect_changes", "register_reference"]
