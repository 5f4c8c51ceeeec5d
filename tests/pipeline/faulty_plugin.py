"""A plug-in that records each call and then behaves as its parameters say."""

import os
import signal
import subprocess
import time
from pathlib import Path

from blake3 import blake3

from polaris_relay.model.errors import ConfigError, InvalidInputError, RetryableError
from polaris_relay.pipeline.plugin import Detections


def start_helper(parameters):
    if path := parameters.get("helper_log_path"):
        with open(path, "a") as log:
            print(subprocess.Popen(["sleep", "600"]).pid, file=log)


def detect_changes(science, reference, parameters):
    log_path = Path(parameters["log_path"])
    with log_path.open("a") as log:
        print(os.getpid(), os.getppid(), science.path.name, science.path, file=log)
    if child_log_path := parameters.get("child_log_path"):
        # The first `sleep` is a grandchild in another session, and the second has lost its parent.
        for script, is_awaited in ("sleep 600 & echo $!; wait", False), ("sleep 600 >&- & echo $!", True):
            child = subprocess.Popen(["sh", "-c", script], stdout=subprocess.PIPE, start_new_session=True)
            with open(child_log_path, "ab") as log:
                log.write(child.stdout.readline())
            if is_awaited:
                child.wait()
    is_faulty = len(log_path.read_text().splitlines()) <= parameters.get("fault_count", 0)
    is_faulty |= science.hdu_index >= parameters.get(
        "first_faulty_hdu", 9999
    ) and not science.header.get_text("HEALTHY")
    is_faulty |= science.path.name.startswith(parameters.get("faulty_detector", "/"))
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
        case "refuse":
            raise InvalidInputError("no stars")
        case "raise":
            raise ZeroDivisionError("bad flat field")
        case "import":
            raise ModuleNotFoundError("No module named 'optional_deblender'")
        case "config":
            raise ConfigError("no gain for this detector")
        case "retry":
            raise RetryableError("the catalog server is down")
        case "overwrite":
            sizes = [image.path.stat().st_size for image in (science, reference)]
            subprocess.run(["truncate", "--size=9", science.path, reference.path.resolve()], check=True)
            science.path.with_suffix(".cat").touch()
            return Detections([1, 2], [2, 2], sizes, [1, 1])
        case "digest":
            return Detections([1], [2], [1], [1], warning=blake3(science.path.read_bytes()).hexdigest())
        case "nan":
            return Detections([float("nan")], [2], [3], [1])
    return Detections([1], [2], [os.nice(0) + 100], [1])


detect_changes.validate_parameters = start_helper
