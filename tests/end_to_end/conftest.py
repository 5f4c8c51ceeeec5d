from collections.abc import Iterator

import pytest

from tests.end_to_end.cli_cluster import CliCluster
from tests.polling import block_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[CliCluster]:
    """A cluster that holds the reference "sky" and the image "first", which is exposure 0.

    Each module has its own, so that no result depends on which modules share a pytest worker.
    """
    cli = CliCluster(tmp_path_factory.mktemp("cli"))
    # The scrubber is throttled, so that `verify` is the first to find the corruption that a test injects.
    (topology_path := cli.directory.with_name("topology.toml")).write_text(
        "[cluster]\nscrub_mb_per_s = 1e-6\n"
    )
    options = ("--profile", "tiny", "--network", "proxy", "--topology", topology_path)
    with cli.start_command("cluster", "up", *options) as process:
        cli.sky.write_reference(cli.frames_directory / "sky")
        exposure_directory = cli.write_exposure(0)
        block_until(lambda: (cli.directory / "cluster.json").exists() or process.poll() is not None)
        cli.read_output("reference", "add", cli.frames_directory / "sky", "--reference-id", "sky")
        cli.read_output("ingest", exposure_directory, "--image-id", "first", "--wait", "saved")
        cli.wait_for_archive("first")
        yield cli
