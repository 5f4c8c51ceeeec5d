"""A summit ledger takes pixels although its siblings have never answered."""

import asyncio
import shutil

import pytest

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import NodeRole, ObjectKey, ObjectKind
from polaris_relay.security.generations import MembershipRecords
from tests.node.test_replicated_ledgers import (
    OCEAN_LINKS,
    change_links,
    wait_for_attestation_hint,
    wait_for_ledger,
)
from tests.node.test_site_faults import TIMEOUT_S, run_survey
from tests.polling import wait_until

pytestmark = pytest.mark.slow


async def test_unadmitted_ledger_takes_files_that_are_saved_in_the_outage(start_cluster):
    cluster = await start_cluster(ledgers_per_site=3)
    first_ledger, *siblings = ledgers = cluster.config.list_ledgers("summit")
    async with run_survey(cluster) as survey, AsyncOperatorClient(cluster.config) as operator:
        await change_links(cluster, OCEAN_LINKS, "blackhole")
        for ledger in ledgers:
            await cluster.kill_nodes(ledger)
            shutil.rmtree(*cluster.list_data_directories(ledger))
            (MembershipRecords(cluster.config).directory / f"{ledger}.admitted-0").unlink()
        await cluster.start_nodes(first_ledger)

        submission = asyncio.create_task(survey.submit_image())
        await asyncio.sleep(0)
        paths = survey.inspector.originals[ObjectKey(ObjectKind.IMAGE, "image-0")]
        relays = cluster.config.list_nodes("summit", NodeRole.RELAY)
        directories = [directory for relay in relays for directory in cluster.list_data_directories(relay)]

        def list_stored_names():
            return {path.name for directory in directories for path in directory.glob("images/*/image-0/*")}

        await wait_until(lambda: list_stored_names() >= {path.name for path in paths}, TIMEOUT_S)
        with pytest.raises(RetryableError, match="not admitted"):
            await operator.get_ledger_status(first_ledger)

        await asyncio.gather(*map(cluster.start_nodes, siblings))
        first_image = await submission
        for ledger in ledgers:
            await wait_for_ledger(cluster, ledger, lambda status: status.unrecovered_sites == ["main"])
        assert (await survey.observe_image()).processing_site == "base"
        await wait_for_attestation_hint(cluster, "image-0")  # Its token names neither sibling.
        await change_links(cluster, OCEAN_LINKS, "up")
        await survey.receive_batch(first_image)
