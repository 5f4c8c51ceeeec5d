import contextlib

import msgspec
import pytest

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.subscriber import AsyncSubscriber
from tests.references.survey import Survey


@pytest.fixture
async def start_survey(start_cluster, tmp_path):
    """`await start_survey(**settings)` returns a cluster that holds the reference "first"."""
    async with contextlib.AsyncExitStack() as clients:

        async def start(ledgers_per_site=1, relays_per_site=2, cluster_options=None, **settings):
            def edit_config(config):
                return msgspec.structs.replace(
                    config, settings=msgspec.structs.replace(config.settings, **settings)
                )

            cluster = await start_cluster(
                edit_config=edit_config,
                ledgers_per_site=ledgers_per_site,
                relays_per_site=relays_per_site,
                **cluster_options or {},
            )
            camera = AsyncIngestClient(cluster.config, tmp_path / "journal")
            subscriber = AsyncSubscriber(
                cluster.list_gateway_urls("base"), cluster.subscriber_token, cluster.ca_path
            )
            survey_clients = camera, AsyncOperatorClient(cluster.config), subscriber
            for client in survey_clients:
                await clients.enter_async_context(client)
            survey = Survey(cluster, tmp_path, *survey_clients)
            await survey.add_reference("first")
            return survey

        yield start
