import asyncio
import contextlib
import io
import math

import numpy as np
import pytest
from astropy.io import fits

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.model.errors import NotFoundError
from polaris_relay.testbed.sky import PROFILES, SyntheticSky


async def test_main_gateway_serves_cutouts_and_packets_from_pixels_at_base(tiny_cluster, tmp_path):
    cluster, sky = tiny_cluster, SyntheticSky(PROFILES["tiny"], 1)
    async with AsyncIngestClient(cluster.config, tmp_path / "journal") as ingest:
        await ingest.add_reference(sky.write_reference(tmp_path / "reference"), "reference")
        exposure = sky.write_exposure(tmp_path / "image", 0, alert_count=12)
        await ingest.ingest_image(exposure.paths, "image", wait="distributed", timeout_s=math.inf)
    main_paths = [
        path
        for directory in cluster.list_data_directories("main")
        for path in directory.glob("images/**/image/*.fz")
    ]
    assert len(main_paths) == len(exposure.paths)

    async with (
        AsyncSubscriber(
            cluster.list_gateway_urls("main"), cluster.subscriber_token, cluster.ca_path, start="earliest"
        ) as subscriber,
        asyncio.timeout(120),
    ):
        while [listing.state for listing in await subscriber.list_images()] != ["published"]:
            await asyncio.sleep(0.1)
        alerts = (await subscriber.fetch_batch("image")).alerts
        await cluster.kill_nodes(
            "main-ledger"
        )  # Without its ledger, the site cannot repair the deleted files.
        for path in main_paths:
            path.unlink()
        difference = await subscriber.fetch_cutout(alerts[-1].alert_id, "difference")
        assert (await subscriber.fetch_cutout(alerts[0].alert_id, "science", "png")).startswith(b"\x89PNG")
        with pytest.raises(NotFoundError, match="no alert"):
            await subscriber.fetch_cutout("image:D000:999", "science")
        async with contextlib.aclosing(subscriber.stream_packets()) as stream:
            packets = [await anext(stream) for _ in alerts]

    assert not any(path.exists() for path in main_paths)
    assert [packet.alert_id for packet in packets] == [alert.alert_id for alert in alerts]
    assert packets[-1].cutout_difference == difference
    for packet in packets:
        center = fits.getdata(io.BytesIO(packet.cutout_difference))[35:40, 35:40]
        assert (np.nansum(center) < 0) == packet.is_negative
