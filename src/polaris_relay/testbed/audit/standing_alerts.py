"""Asks a gateway in every way which alerts of a private image stand, while operators withdraw it.

Only replies that call themselves complete are recorded.
"""

import asyncio
import contextlib
import random
from collections.abc import Iterator, Mapping
from typing import Any

import aiohttp

from polaris_relay.gateway_api.alert_search import ALERTS_PATH, COMPLETE_HEADER
from polaris_relay.gateway_api.light_curves import LIGHT_CURVE_PATH, MATCH_RADIUS_ARCSEC
from polaris_relay.gateway_api.stream import BATCH_PATH, IMAGES_PATH, WITHDRAWN_BY_HEADER
from polaris_relay.model.times import decode_time, format_time
from polaris_relay.testbed.audit.record import AuditRecord, ProgramRecord, StandingAnswer
from polaris_relay.testbed.scenario.record import RunClock

_ROUND_INTERVAL_S = 0.5
_RECENT_IMAGE_COUNT = 3
_MAX_STALENESS_S = 6.0
"""A current gateway may lack the commits of the last 1.5 times `link_timeout_s`, and of the way to it."""
_LISTED_RANGE_S = 120.0


class _IncompleteReplyError(Exception):
    """The gateway has refused the request, or has said that its reply may be incomplete."""


def _get_exposure_id(image_id: str) -> str:
    return image_id.partition("+supp")[0]


class StandingAlertReader:
    def __init__(
        self, session: aiohttp.ClientSession, url: str, token: str, record: ProgramRecord, clock: RunClock
    ) -> None:
        self._session, self._url, self._record, self._clock = session, url, record, clock
        self._headers = {"Authorization": f"Bearer {token}"}

    async def send_queries(self, alert_ids: Mapping[str, str]) -> None:
        """Run until cancelled. `alert_ids` has one alert of each image, and grows."""
        while True:
            await asyncio.sleep(_ROUND_INTERVAL_S)
            if not alert_ids:
                continue
            image_ids = list(alert_ids)[-_RECENT_IMAGE_COUNT if random.random() < 0.8 else 0 :]
            image_id = random.choice(image_ids)
            with contextlib.suppress(_IncompleteReplyError, aiohttp.ClientError, OSError):
                await self._query_image(image_id, alert_ids[image_id])

    async def _fetch_reply(self, path: str, **query: Any) -> tuple[Any, Mapping[str, str]]:
        async with self._session.get(self._url + path, params=query, headers=self._headers) as response:
            if not response.ok or response.headers.get(COMPLETE_HEADER) == "false":
                raise _IncompleteReplyError
            return await response.json(), response.headers

    async def _search_alerts(self, **query: Any) -> list[dict[str, Any]]:
        alerts: list[dict[str, Any]] = (await self._fetch_reply(ALERTS_PATH, **query))[0]["alerts"]
        return alerts

    async def _query_image(self, image_id: str, alert_id: str) -> None:
        start_s = self._clock.elapsed_s

        def record_answer(route: str, is_standing: bool, replacement_count: int | None = None) -> None:
            times = start_s, self._clock.elapsed_s
            answer = StandingAnswer(
                f"{route} at {self._url}", image_id, *times, is_standing, replacement_count
            )
            self._record.answers.append(answer)

        reply, _ = await self._fetch_reply(f"{ALERTS_PATH}/{alert_id}")
        (alert,) = reply["alerts"]
        record_answer("lookup", not any("is withdrawn" in warning for warning in reply["warnings"]))
        _, headers = await self._fetch_reply(BATCH_PATH.format(image_id=image_id), filter="FALSE")
        record_answer("batch", WITHDRAWN_BY_HEADER not in headers)

        readout_time = decode_time(alert["readoutTime"])
        time_range = {"since": format_time(readout_time - 0.002), "until": format_time(readout_time + 0.002)}
        found_ids = {item["imageId"] for item in await self._search_alerts(**time_range)}
        replacement_count = sum(_get_exposure_id(item) == image_id for item in found_ids - {image_id})
        record_answer("search", image_id in found_ids, replacement_count)

        points, _ = await self._fetch_reply(LIGHT_CURVE_PATH, ra=alert["ra"], dec=alert["dec"], **time_range)
        if len(points := [point for point in points if point["image_id"] == image_id]) != 1:
            self._record.wrong_answers.append(f"the light curve at {alert_id} has {len(points)} rows for it")
            return
        is_standing = (points[0]["alert_id"] or "").startswith(f"{image_id}:")
        is_replaced = not is_standing and "withdrawn" not in (points[0]["reason"] or "")
        record_answer("light curve", is_standing, int(is_replaced))
        await self._query_history(alert)

    async def _query_history(self, alert: dict[str, Any]) -> None:
        """Compare the history of `alert` with a cone search and a listing that are equal before and after."""
        readout_time, exposure_id = decode_time(alert["readoutTime"]), _get_exposure_id(alert["imageId"])

        async def read_state() -> tuple[set[str], set[str]]:
            """Return the earlier alerts at the position, and the earlier images without a batch."""
            cone = f"cone({alert['ra']!r}, {alert['dec']!r}, {MATCH_RADIUS_ARCSEC / 3600!r})"
            earlier_ids = {
                item["alertId"]
                for item in await self._search_alerts(filter=cone)
                if _get_exposure_id(item["imageId"]) != exposure_id
                and (item["midpointMjdTai"], item["readoutTime"])
                < (alert["midpointMjdTai"], alert["readoutTime"])
            }
            since, until = format_time(readout_time - _LISTED_RANGE_S), format_time(readout_time - 0.002)
            images, _ = await self._fetch_reply(IMAGES_PATH, since=since, until=until, frame_type="science")
            return earlier_ids, {image["image_id"] for image in images if image["state"] == "pending"}

        async def passes_condition(condition: str) -> bool:
            expression = f"alertId = '{alert['alertId']}' AND {condition}"
            since = format_time(readout_time - 0.002)
            return bool(await self._search_alerts(filter=expression, since=since, include_withdrawn="true"))

        earlier_ids, pending_ids = await read_state()
        has_expected_count = await passes_condition(f"history.count = {len(earlier_ids)}")
        is_complete = await passes_condition("history.complete")
        final_earlier_ids, final_pending_ids = await read_state()
        self._record.history_count += 1
        if earlier_ids == final_earlier_ids and not has_expected_count:
            self._record.wrong_answers.append(
                f"history.count of {alert['alertId']} is not {len(earlier_ids)}"
            )
        if is_complete and (waiting_ids := pending_ids & final_pending_ids):
            message = f"history.complete of {alert['alertId']} is true while {min(waiting_ids)} has no batch"
            self._record.wrong_answers.append(message)


def check_standing_alerts(record: AuditRecord) -> Iterator[str]:
    """Each complete answer shows the image either before its withdrawal or after it, at a possible time."""
    program = record.program
    yield from program.wrong_answers
    for answer in program.answers:
        withdrawal = program.withdrawals.get(answer.image_id)
        description = f"at {answer.end_s:.1f} s, the {answer.route} shows {answer.image_id} as"
        expected_count = int(withdrawal is not None and withdrawal.supersedes and not answer.is_standing)
        if answer.is_standing and withdrawal and withdrawal.confirmed_s is not None:
            if answer.start_s > withdrawal.confirmed_s + _MAX_STALENESS_S:
                yield f"{description} standing, after its withdrawal at {withdrawal.confirmed_s:.1f} s"
        elif not answer.is_standing and (withdrawal is None or answer.end_s < withdrawal.requested_s):
            yield f"{description} withdrawn, which no operator had requested"
        if answer.replacement_count not in (None, expected_count):
            state = "standing" if answer.is_standing else "withdrawn"
            yield f"{description} {state}, with {answer.replacement_count} replacements"
