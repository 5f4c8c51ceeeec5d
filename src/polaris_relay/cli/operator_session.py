"""Runs the operator client for one command."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

import typer

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.config.cluster import ClusterConfig

T = TypeVar("T")


def run_operator_query(config: ClusterConfig, query: Callable[[AsyncOperatorClient], Awaitable[T]]) -> T:
    async def run_query() -> T:
        async with AsyncOperatorClient(config) as client:
            return await query(client)

    return asyncio.run(run_query())


def warn_of_unreachable_sites(errors_by_site: dict[str, str]) -> None:
    for site, message in errors_by_site.items():
        typer.echo(f"Warning: no data from site {site}: {message}", err=True)
