"""Importing numpy starts a busy-waiting thread for each core, which delays a site's restart."""

import subprocess
import sys

import pytest


@pytest.mark.parametrize("module_name", ["ledger", "relay", "relay_server", "gateway"])
def test_node_starts_without_numpy(module_name):
    program = f"import sys, polaris_relay.node.main, polaris_relay.node.{module_name}; print(*sys.modules)"
    module_names = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert f"polaris_relay.node.{module_name}" in module_names
    assert "numpy" not in module_names
