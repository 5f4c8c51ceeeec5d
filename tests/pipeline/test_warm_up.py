"""After the warm-up, no job needs another signature of a compiled loop."""

import gc
import itertools
import subprocess
import sys
from pathlib import Path

import numba
import numpy as np
import pytest

from polaris_relay.pipeline.warm_up import load_compiled_code
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from tests.pipeline.frames import TRANSIENT, create_stars, observe_sources, process_files, write_pair


def list_signatures() -> set[str]:
    return {
        f"{item.__name__}{signature}"
        for item in gc.get_objects()
        if type(item) is numba.core.registry.CPUDispatcher
        # With an empty cache, the synthetic sky's loops also compile numba's own overloads.
        and not item.__module__.startswith(("numba.", "polaris_relay.testbed."))
        for signature in item.signatures
    }


def run_jobs(directory: Path) -> None:
    for name, profile in PROFILES.items():
        sky = SyntheticSky(profile, 1)
        (reference_path,) = sky.write_reference(directory / name / "reference", detectors=[0])
        (science_path,) = sky.write_exposure(directory / name / "science", 0, detectors=[0]).paths
        assert process_files(science_path, reference_path).result
    stars = create_stars(1)
    offsets, sections = [(0, 0), (0, 7), (7, 0), (3.3, -5.6)], [np.s_[:], np.s_[:200], np.s_[:, :130]]
    for offset, section, has_undefined in itertools.product(offsets, sections, (False, True)):
        science = observe_sources([*stars, TRANSIENT], 1)
        reference = observe_sources(stars + np.array([*offset, 0]), 2)
        if has_undefined:
            science[50:60, 50:60] = np.nan
        for transform in (np.asarray, np.rot90):
            assert process_files(*write_pair(directory, science[section], transform(reference))).result


@pytest.mark.slow
def test_jobs_of_all_profiles_and_geometries_compile_nothing(tmp_path):
    # Earlier tests have compiled loops in this process.
    command = [sys.executable, "-m", "tests.pipeline.test_warm_up", tmp_path]
    subprocess.run(command, check=True, cwd=Path(__file__).parents[2])


if __name__ == "__main__":
    load_compiled_code()
    expected_signatures = list_signatures()
    run_jobs(Path(sys.argv[1]))
    assert not (added_signatures := list_signatures() - expected_signatures), added_signatures
