"""The compiled loop that matches alerts with one block of earlier ones. Importing it loads numba."""

import math
from typing import Any

from polaris_relay.gateway_api.light_curves import MATCH_RADIUS_ARCSEC
from polaris_relay.plugin.jit import compile_loop

_RADIUS = MATCH_RADIUS_ARCSEC / 3600
_MAX_HAVERSINE = math.sin(math.radians(_RADIUS) / 2) ** 2
_POLAR_DECLINATION = 89.9
"""Below it, the right ascensions of a match differ by less than 1.01 * _RADIUS / cos(dec)."""


@compile_loop
def match_block(block: Any, images: Any, alerts: Any, previous: Any, indexes: Any, block_number: int) -> None:
    """Add the matches in `block` to `alerts` and `previous` at `indexes`. search.histories has the dtypes.

    `indexes` may repeat an alert. `block_number` is positive, and differs from that of the previous calls.
    """
    for index in indexes:
        alert = alerts[index]
        if alert["block_number"] == block_number:
            continue
        alert["block_number"] = block_number
        ra, dec = alert["ra"], alert["dec"]
        cosine, sine = math.cos(math.radians(dec)), math.sin(math.radians(dec))
        max_ra_offset = 1.01 * _RADIUS / cosine if abs(dec) < _POLAR_DECLINATION else 180.0
        start, stop = 0, len(block)
        while start < stop:
            middle = (start + stop) // 2
            if block[middle]["dec"] < dec - _RADIUS:
                start = middle + 1
            else:
                stop = middle
        for row_index in range(start, len(block)):
            row = block[row_index]
            if row["dec"] > dec + _RADIUS:
                break
            ra_offset = abs(row["ra"] - ra)
            if ra_offset > 180:
                ra_offset = abs(ra_offset - 360 * round(ra_offset / 360))
            if ra_offset > max_ra_offset or row["mjd"] > alert["mjd"]:
                continue
            # The first-order terms in `dec_offset` have a relative error below 1e-10.
            dec_offset, half_angle = math.radians(row["dec"] - dec), math.radians(ra_offset) / 2
            half_chord = half_angle if half_angle < 1e-4 else math.sin(half_angle)
            haversine = dec_offset**2 / 4 + cosine * (cosine - sine * dec_offset) * half_chord**2
            image = images[row["image"]]
            if (
                haversine > _MAX_HAVERSINE
                or not image["is_counted"]
                or image["exposure_key"] == alert["exposure_key"]
                or (row["mjd"] == alert["mjd"] and image["readout_time"] >= alert["readout_time"])
            ):
                continue
            alert["count"] += 1
            alert["first_mjd"] = min(alert["first_mjd"], row["mjd"])
            rank = row["mjd"], image["readout_time"], -haversine
            for column in range(2 if row["band"] == alert["band"] else 1):
                latest = previous[index, column]
                if rank > (latest["mjd"], latest["readout_time"], -latest["haversine"]):
                    latest["mjd"], latest["readout_time"] = row["mjd"], image["readout_time"]
                    latest["haversine"], latest["magnitude"] = haversine, row["magnitude"]
