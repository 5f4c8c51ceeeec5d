"""Listings and searches on a running cluster, through the commands, HTTP and Python."""

import time

from polaris_relay.model.times import format_time
from tests.end_to_end.cli_cluster import read_files


def test_reprocessed_exposure_of_three_days_ago(cluster, tmp_path):
    """It is listed by its MJD alone, names its reference and pipeline, and is fetched once."""
    directory, readout_time = cluster.frames_directory / "0", format_time(time.time() - 3 * 86_400)
    options = ("--image-id", "old", "--field", "repaired", "--readout-time", readout_time)
    cluster.read_output("ingest", directory, *options)
    cluster.wait_for_archive("old")
    cluster.read_output("reprocess", "old", "--reference-id", "sky")
    mjd = cluster.wait_for_archive("old+supp1")["alerts"][0]["midpointMjdTai"]
    selection = ("--field", "repaired", "--min-mjd", mjd - 1e-6)
    (image,) = cluster.read_json("images", *selection)
    names = ("image_id", "parent_image_id", "reference_id", "pipeline_id", "field")
    assert [image[name] for name in names] == ["old+supp1", "old", "sky", "builtin-1", "repaired"]
    assert {"sky", "builtin-1"} <= set(cluster.read_output("images", *selection).split())
    for index, options in enumerate([selection, ("--field", "repaired", "--since", "2000-01-01")]):
        cluster.read_output("fetch", *options, "--output", output_directory := tmp_path / str(index))
        fetched = {path.name: read_files(path) for path in output_directory.iterdir()}
        assert fetched == {"old": read_files(directory)}
