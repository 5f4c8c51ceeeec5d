"""A plug-in that records each call and then behaves as its parameters say."""

import os
import signal
import time
from pathlib import Path

from polaris_relay.pipeline.plugin import Detections


def detect_changes(science, reference, parameters):
    log_path = Path(parameters["log_path"])
    with log_path.open("a") as log:
        print(os.getpid(), os.getppid(), science.path.name, file=log)
    is_faulty = len(log_path.read_text().splitlines()) <= parameters.get("fault_count", 0)
    is_faulty |= science.hdu_index >= parameters.get(
        "first_faulty_hdu", 9999
    ) and not science.header.get_text("HEALTHY")
    match parameters["fault"] if is_faulty else None:
        case "kill":
            os.kill(os.getpid(), signal.SIGKILL)
        case "hang":
            time.sleep(600)
        case "stop":
            os.kill(os.getpid(), signal.SIGSTOP)
        case "spin":
            while True:
                pass
        case "raise":
            raise ZeroDivisionError("bad flat field")
        case "nan":
            return Detections([float("nan")], [2], [3], [1])
    return Detections([1], [2], [os.nice(0) + 100], [1])
