"""A relay that starts on another relay's data directory does not inherit that relay's claims."""

import pytest
from msgspec.structs import replace

from polaris_relay.custody.placement import Placement
from polaris_relay.node import relay, relay_server
from polaris_relay.storage.file_store import FileStore
from polaris_relay.testbed.simulation.cluster import Scope, SimulationOptions, create_config
from tests.storage.samples import SampleFile, create_manifest

RELAYS = ("archive-relay-0", "archive-relay-1")


@pytest.mark.parametrize("has_relay_name", [True, False], ids=["current", "release 0.5.0"])
@pytest.mark.parametrize("next_relay", RELAYS)
async def test_claims_apply_only_to_the_relay_that_made_them(
    tmp_path, monkeypatch, has_relay_name, next_relay
):
    config = create_config(SimulationOptions(Scope.SYSTEM, relays_per_site=2))
    config.nodes.update({name: replace(config.nodes[name], data_directory=str(tmp_path)) for name in RELAYS})
    samples = [SampleFile(f"{index}.fits") for index in range(2)]
    manifest = create_manifest(samples)
    entries = tuple(replace(entry, placement_index=index) for index, entry in enumerate(manifest.entries))
    manifest = replace(manifest, entries=entries)
    rule, shares = Placement(config).assign_shares("archive", manifest, RELAYS, ())

    async def store_share(store):
        await store.write_chunk(*samples[0].create_chunk())
        await store.confirm_share(manifest, False, {rule: shares[RELAYS[0]]})
        assert store.claims.list_rules(manifest.sequence) == [rule]

    async def check_claims(store):
        assert store.claims.has_share(manifest.sequence) == (next_relay == RELAYS[0])
        assert (await store.confirm_share(manifest, False, {})).held == [0]

    async def run_relay(name, use_store):
        monkeypatch.setattr(relay_server, "serve_relay", lambda config, name, store, *_: use_store(store))
        await relay.run_relay(config, name)

    monkeypatch.setattr(relay, "check_data_directory", lambda *_: None)
    monkeypatch.setattr("gc.freeze", lambda: None)
    if has_relay_name:
        await run_relay(RELAYS[0], store_share)
    else:
        async with await FileStore.open(tmp_path) as store:
            await store_share(store)
    await run_relay(next_relay, check_claims)
