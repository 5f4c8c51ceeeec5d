"""`polaris demo`: the built-in `demo` scenario, with the dashboard."""

from typing import Annotated

import typer

from polaris_relay.cli.options import create_app
from polaris_relay.cli.scenario import DirectoryOption, NetworkOption, execute_scenario, print_report
from polaris_relay.runtime.host import get_core_count
from polaris_relay.testbed.scenario.demo import create_demo_scenario

app = create_app()


@app.command()
def run_demo(
    directory: DirectoryOption = None,
    network: NetworkOption = None,
    port: Annotated[int, typer.Option(min=0, max=65535, help="Dashboard port; 0 selects a free one.")] = 0,
) -> None:
    """Run four sites, a camera, subscribers and the dashboard through link failures, and check P1 to P4.

    It takes about two minutes and 2.5 GB of disk space. On 8 cores or more, each site has three ledgers, and
    one of them is killed permanently.
    """
    report = execute_scenario(create_demo_scenario(get_core_count()), directory, network, dashboard_port=port)
    print_report(report)
    raise typer.Exit(0 if report.is_passed else 1)
