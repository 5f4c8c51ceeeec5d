"""`polaris alerts`."""

import enum
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from polaris_relay.cli.batch_formats import open_stdout
from polaris_relay.cli.gateway_options import GatewayOptions
from polaris_relay.cli.options import AllowPartialOption, JsonOption, create_app, expand_option_groups
from polaris_relay.cli.output import print_table
from polaris_relay.cli.selection_options import AlertOptions, InstrumentsOption
from polaris_relay.cli.time_range import OptionalNightOption, SinceOption, UntilOption, parse_time_range
from polaris_relay.gateway_api.alert_search import MAX_LIMIT, ResultFormat
from polaris_relay.model.alert_fields import ALERT_FIELDS
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.extra_fields import PREFIX
from polaris_relay.model.times import format_time
from polaris_relay.runtime.durable import write_atomically

if TYPE_CHECKING:
    from polaris_relay.client.subscription.search_results import SearchResult

app = create_app()

_TABLE_FORMATS = {field.name: field.table_format for field in ALERT_FIELDS} | {
    "midpointMjdTai": ".5f",
    "withdrawnBy": "",
    "matchName": "",
    "matchSeparation": ".2f",
}
"""The format specifications of the columns that the table shows, besides extra fields."""


class OutputFormat(enum.StrEnum):
    TABLE = "table"
    CSV = "csv"
    PARQUET = "parquet"
    VOTABLE = "votable"
    JSON = "json"


_FORMATS_BY_SUFFIX = {f".{name}": name for name in OutputFormat} | dict.fromkeys(
    (".vot", ".xml"), OutputFormat.VOTABLE
)


def _print_result(result: "SearchResult") -> None:
    columns = {}
    for field, values in zip(*result, strict=True):
        if field.name.startswith(PREFIX):
            specification: str | None = ".7g" if field.type == "float" else ""
        else:
            specification = _TABLE_FORMATS.get(field.name)
        if specification is not None:
            columns[field.name] = [
                None if value is None else format(value, specification) for value in values
            ]
    print_table(list(columns), zip(*columns.values(), strict=True))


@app.command()
@expand_option_groups
def search_alerts(
    *,
    alert_id: Annotated[
        str | None, typer.Argument(metavar="[ALERT_ID]", help="Look up one alert: IMAGE_ID:DETECTOR:INDEX.")
    ] = None,
    since: SinceOption = None,
    until: UntilOption = None,
    night: OptionalNightOption = None,
    limit: Annotated[int | None, typer.Option(min=1, max=MAX_LIMIT, help="Only the newest alerts.")] = None,
    output_format: Annotated[
        OutputFormat | None, typer.Option("--format", help="Default: by the suffix of --output, or table.")
    ] = None,
    output_path: Annotated[
        Path | None, typer.Option("--output", "-o", dir_okay=False, help="Default: stdout.")
    ] = None,
    as_json: JsonOption = False,
    allow_partial: AllowPartialOption = False,
    include_withdrawn: Annotated[
        bool, typer.Option("--include-withdrawn", help="Also list withdrawn alerts, with `withdrawnBy`.")
    ] = False,
    instruments: InstrumentsOption = None,
    gateway: GatewayOptions,
    alert_options: AlertOptions,
) -> None:
    """Search all published alerts, and list those that match, oldest first."""
    from polaris_relay.client.subscriber import Subscriber
    from polaris_relay.client.subscription.search_results import SearchResult

    default_format = _FORMATS_BY_SUFFIX.get(output_path.suffix.lower()) if output_path else None
    output_format = OutputFormat.JSON if as_json else output_format or default_format or OutputFormat.TABLE
    if output_path is not None and output_format is OutputFormat.TABLE:
        raise InvalidInputError("--output needs --format csv, parquet, votable or json, or such a suffix")
    if output_path is None and output_format is OutputFormat.PARQUET and sys.stdout.isatty():
        raise InvalidInputError("--format parquet is binary: add --output FILE, or redirect the output")
    if night is not None:
        since, until = map(format_time, parse_time_range(night, since, until))
    selections = alert_options.read_selections()
    access = gateway.resolve_access(is_operator=True)
    result_format = ResultFormat.COLUMNS if output_format is OutputFormat.TABLE else output_format.value
    with Subscriber(*access, instrument=instruments, **selections) as subscriber:
        body = subscriber.export_alerts(
            result_format,
            since,
            until,
            limit,
            alert_id=alert_id,
            allow_partial=allow_partial,
            include_withdrawn=include_withdrawn,
        )
    if output_format is OutputFormat.TABLE:
        _print_result(SearchResult.decode(body))
    elif output_path is not None:
        write_atomically(output_path, body)
    else:
        with open_stdout() as output:
            output.write(body)
