"""The options that select a range of readout times."""

import time
from datetime import date
from typing import Annotated

import typer

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.times import format_time, parse_time

_DAY_S = 86_400

NightOption = Annotated[
    str | None,
    typer.Option(metavar="DATE", help="The 24 hours from 12:00 UTC on DATE. Default: the last 24 hours."),
]
OptionalNightOption = Annotated[
    str | None, typer.Option(metavar="DATE", help="The 24 hours from 12:00 UTC on DATE.")
]
SinceOption = Annotated[str | None, typer.Option(metavar="ISO", help="Earliest readout time (UTC).")]
UntilOption = Annotated[str | None, typer.Option(metavar="ISO", help="End of the range, exclusive (UTC).")]


def parse_time_range(night: str | None, since: str | None, until: str | None) -> tuple[float, float]:
    """Return the range in Unix time. `until` defaults to now, and `since` to 24 hours before `until`."""
    if night is not None:
        if since is not None or until is not None:
            raise InvalidInputError("--night excludes --since and --until")
        try:
            start_time = parse_time(f"{date.fromisoformat(night)}T12:00Z", "--night")
        except ValueError as error:
            raise InvalidInputError(
                f"invalid --night {night!r}: expected a date such as 2027-01-08"
            ) from error
        return start_time, start_time + _DAY_S
    end_time = time.time() if until is None else parse_time(until, "--until")
    start_time = max(end_time - _DAY_S, 0.0) if since is None else parse_time(since, "--since")
    if start_time > end_time:
        raise InvalidInputError(f"--since {format_time(start_time)} is after --until {format_time(end_time)}")
    return start_time, end_time
