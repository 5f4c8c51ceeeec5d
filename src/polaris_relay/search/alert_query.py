"""The parameters of an alert search, from the query of `GET /v1/alerts` or of a Simple Cone Search."""

import math
from collections.abc import Mapping
from dataclasses import dataclass

from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.openapi import parse_count
from polaris_relay.gateway_api.alert_search import (
    ALLOW_PARTIAL,
    INCLUDE_WITHDRAWN,
    MAX_LIMIT,
    MAX_UNLIMITED_ALERTS,
    ResultFormat,
)
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.extra_fields import parse_field_names
from polaris_relay.model.times import format_time, parse_time

_CONE_RANGES = {"ra": (-360, 360), "dec": (-90, 90), "sr": (0, 180)}


@dataclass(frozen=True)
class AlertQuery:
    filter: str
    since: float
    until: float
    """Bounds on the readout time. `until` is exclusive."""
    limit: int | None
    extra_names: tuple[str, ...]
    result_format: ResultFormat
    alert_id: str | None
    allows_partial: bool
    selection: BatchSelection
    includes_withdrawn: bool = False


def parse_time_range(query: Mapping[str, str]) -> tuple[float, float]:
    since = parse_time(query["since"], "since") if "since" in query else -math.inf
    return since, parse_time(query["until"], "until") if "until" in query else math.inf


def parse_alert_query(query: Mapping[str, str], selection: BatchSelection | None = None) -> AlertQuery:
    since, until = parse_time_range(query)
    if since > until:
        raise InvalidInputError(f"since={query['since']} is after until={query['until']}")
    return AlertQuery(
        filter=query.get("filter", ""),
        since=since,
        until=until,
        limit=parse_count("limit", query["limit"], MAX_LIMIT, 0) if "limit" in query else None,
        extra_names=parse_field_names(query["extras"]) if "extras" in query else (),
        result_format=ResultFormat(query["format"]),
        alert_id=query.get("alert_id"),
        allows_partial=query.get(ALLOW_PARTIAL) == "true",
        selection=selection or BatchSelection(),
        includes_withdrawn=query.get(INCLUDE_WITHDRAWN) == "true",
    )


def parse_number(name: str, text: str, minimum: float, maximum: float, unit: str) -> float:
    try:
        number = float(text)
    except ValueError:
        number = math.nan
    if not minimum <= number <= maximum:
        raise InvalidInputError(f"invalid {name} {text[:80]!r}: expected {minimum:g} to {maximum:g} {unit}")
    return number


def convert_cone_search(query: Mapping[str, str]) -> dict[str, str]:
    """Return the query of `GET /v1/alerts` for that of a Simple Cone Search, whose names are in lowercase."""
    numbers = [
        parse_number(name.upper(), query.get(name, ""), *bounds, "degrees")
        for name, bounds in _CONE_RANGES.items()
    ]
    limit = parse_count("MAXREC", query.get("maxrec", str(MAX_UNLIMITED_ALERTS)), MAX_LIMIT, 0)
    options = {"format": ResultFormat.VOTABLE.value, "limit": str(limit)}
    options |= {name: query.get(name, "").lower() for name in (ALLOW_PARTIAL, INCLUDE_WITHDRAWN)}
    if not numbers[-1]:  # By the standard, a radius of 0 asks for the columns alone.
        options |= dict.fromkeys(("since", "until"), format_time(0))
    return options | {"filter": "cone({!r}, {!r}, {!r})".format(*numbers)}
