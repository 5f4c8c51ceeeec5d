"""The `[instruments.NAME]` tables."""

import subprocess
import sys

import pytest

from polaris_relay.config.cluster import InstrumentConfig
from polaris_relay.config.file import load_config
from polaris_relay.fits.keywords import KeywordMap
from polaris_relay.model.errors import ConfigError
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster

TABLES = """
[keywords]
field = "POINTING"

[instruments."ZTF/MOSAIC"]
deadline_s = 120
exposure_cards = ["EXPID"]
ignored_detectors = ["guider", "17"]
pipeline_id = "ztf-2"
weight = 4

[instruments."ZTF/MOSAIC".keywords]
detector = ["CCDID", "QID"]

[instruments.plain.keywords]
"""
EXPECTED = {
    "ZTF/MOSAIC": InstrumentConfig(
        KeywordMap(detector=("CCDID", "QID")), ("EXPID",), ("guider", "17"), "ztf-2", 120, 4
    ),
    "plain": InstrumentConfig(KeywordMap()),
}


def run_init(directory):
    subprocess.run([sys.executable, "-m", "polaris_relay", "init", "--directory", directory], check=True)


@pytest.fixture(scope="module")
def config_text(tmp_path_factory):
    run_init(directory := tmp_path_factory.mktemp("deployment"))
    return (directory / "polaris.toml").read_text()


def test_tables_reach_every_bundle_and_a_local_cluster(tmp_path, config_text):
    (path := tmp_path / "polaris.toml").write_text(config_text + TABLES)
    run_init(tmp_path)
    paths = list(tmp_path.rglob("polaris.toml"))
    assert len(paths) > 3
    configs = [*map(load_config, paths), plan_cluster(ClusterOptions(topology=path)).config]
    assert all(config.instruments == EXPECTED for config in configs)


def test_name_without_a_table_has_the_cluster_settings(tmp_path, config_text):
    (path := tmp_path / "polaris.toml").write_text(config_text + TABLES)
    config = load_config(path)
    assert [config.get_deadline_s(name) for name in ("ZTF/MOSAIC", "other", None)] == [120, 60, 60]
    assert [config.get_keywords(name).field for name in ("plain", "other", None)] == [(), *["POINTING"] * 2]
    assert config.max_deadline_s == 120


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("[instruments.a]\ndeadline = 5", "instruments.a.deadline: unknown key; did you mean 'deadline_s'"),
        ("[instruments.a]\ndeadline_s = 0", "instruments.a.deadline_s: invalid value 0"),
        ("[instruments.a]\nweight = -1", "instruments.a.weight: invalid value -1"),
        ("[instruments.a]\npipeline_id = ''", "instruments.a.pipeline_id: invalid value ''"),
        ("[instruments.a]\nexposure_cards = 'OBSID'", "instruments.a.exposure_cards: .* expected array"),
        ("[instruments.a]\nexposure_cards = ['A,B']", "instruments.a.exposure_cards: invalid FITS keyword"),
        ("[instruments.a]\nignored_detectors = [' S1']", "instruments.a.ignored_detectors: invalid name"),
        ("[instruments.a.keywords]\nbands = 'F'", "instruments.a.keywords.bands: unknown key; did you mean"),
        ("[instruments.a.keywords]\nband = 'F?'", "instruments.a.keywords.band: invalid FITS keyword"),
        ("[instruments]\ndeadline_s = 5", "instruments.deadline_s: expected a table"),
        ("[instruments.'a ']", "instruments: invalid name 'a '"),
    ],
)
def test_invalid_table_is_refused_by_its_key(tmp_path, config_text, text, message):
    (path := tmp_path / "polaris.toml").write_text(f"{config_text}\n{text}")
    with pytest.raises(ConfigError, match=message):
        load_config(path)
