"""K660: `polaris verify` starts the repair of files whose relay is down."""

from tests.polling import block_until


def test_verify_repairs_the_files_of_a_dead_relay(cluster):
    """The relay is not given up during this test, and three other sites hold its files."""
    cluster.read_output("cluster", "kill", "archive-relay-0")

    def get_postponed_count():
        return cluster.read_json("status")["sites"]["archive"]["postponed_count"]

    block_until(get_postponed_count)
    result = cluster.run_command("verify", "--image", "first")
    assert result.returncode == 1 and b"missing" in result.stdout
    block_until(lambda: cluster.read_json("status", "first")["copies"]["archive"] == "held", timeout_s=60)
    assert "No gap and no mismatch" in cluster.read_output("verify")
    assert get_postponed_count() == 0
