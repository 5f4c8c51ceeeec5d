"""Runs every compiled loop once, so that no job compiles one and forked workers share the machine code."""

import cv2
import numpy as np

from polaris_relay.pipeline.builtin import compile_loops
from polaris_relay.pipeline.fits import rice


def load_compiled_code() -> None:
    cv2.setNumThreads(0)  # A process that forks must not start OpenCV's threads.
    heap = np.frombuffer(bytes(16), np.uint8)
    rice.decode_tiles(heap, np.array([[8, 0]]), 1, 32, 32, 0, np.empty(1, np.float32))
    compile_loops()
