"""A pipeline whose output differs by site, to show that one batch per image does not need determinism.

It is an ordinary plug-in, but only processes with the environment from `install_site_pipeline` can see it.
"""

import dataclasses
import os
import zlib
from pathlib import Path

import numpy as np

from polaris_relay.pipeline.registry import ENTRY_POINT_GROUP
from polaris_relay.plugin.interface import Detections, Image, Parameters
from polaris_relay.runtime.durable import write_atomically

SITE_PIPELINE_ID = "testbed-site-1"
_SITE_VARIABLE = "POLARIS_TESTBED_SITE"


def register_pipelines(directory: Path, targets: dict[str, str]) -> dict[str, str]:
    """Write package metadata for `targets` ("module:function" by pipeline ID) into `directory`.

    Returns the environment variables with which a process finds these pipelines.
    """
    metadata = directory / "polaris_testbed_pipelines-1.dist-info"
    entries = "".join(f"{pipeline_id} = {target}\n" for pipeline_id, target in targets.items())
    files = {
        "METADATA": "Metadata-Version: 2.1\nName: polaris-testbed-pipelines\nVersion: 1\n",
        "entry_points.txt": f"[{ENTRY_POINT_GROUP}]\n{entries}",
    }
    for name, text in files.items():
        # Running nodes may be reading the file, so it is replaced atomically.
        write_atomically(metadata / name, text.encode())
    search_path = [str(directory.resolve()), os.environ.get("PYTHONPATH")]
    return {"PYTHONPATH": os.pathsep.join(filter(None, search_path))}


def install_site_pipeline(directory: Path, site: str) -> dict[str, str]:
    """Register the pipeline under `directory`. Return the environment variables for the nodes of `site`."""
    targets = {SITE_PIPELINE_ID: f"{__name__}:{detect_changes_with_site_bias.__name__}"}
    return register_pipelines(directory / "plugins", targets) | {_SITE_VARIABLE: site}


def detect_changes_with_site_bias(science: Image, reference: Image, parameters: Parameters) -> Detections:
    """Return the built-in pipeline's detections, with fluxes raised by up to 1% depending on the site."""
    from polaris_relay.pipeline.builtin import detect_changes  # Only workers need this slow import.

    detections = detect_changes(science, reference, parameters)
    bias = 1 + 0.01 * zlib.crc32(os.environ[_SITE_VARIABLE].encode()) / 2**32
    return dataclasses.replace(detections, flux=np.asarray(detections.flux) * bias)
