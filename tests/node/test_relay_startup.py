"""A relay's child processes start before its slow imports."""

import subprocess
import sys


def test_relay_entry_point_imports_neither_the_mesh_nor_the_http_server():
    script = "import sys, polaris_relay.cli.node, polaris_relay.node.relay; print(*sys.modules)"
    module_names = set(subprocess.check_output([sys.executable, "-c", script], text=True).split())
    assert "polaris_relay.pipeline.pool" in module_names
    assert not module_names & {"aiohttp", "polaris_relay.transport.mesh"}
