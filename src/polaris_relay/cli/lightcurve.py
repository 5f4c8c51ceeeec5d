"""`polaris lightcurve`."""

import csv
import enum
import io
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from polaris_relay.cli.gateway_options import GatewayOptions
from polaris_relay.cli.options import AllowPartialOption, JsonOption, create_app, expand_option_groups
from polaris_relay.cli.output import format_table
from polaris_relay.cli.selection_options import InstrumentsOption
from polaris_relay.cli.time_range import OptionalNightOption, SinceOption, UntilOption, parse_time_range
from polaris_relay.gateway_api.angles import parse_position
from polaris_relay.gateway_api.light_curves import MATCH_RADIUS_ARCSEC, LightCurvePoint
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.times import format_time
from polaris_relay.runtime.durable import write_atomically

app = create_app()

_TABLE_COLUMNS = {
    "IMAGE": ("image_id", ""),
    "MJD": ("midpoint_mjd_tai", ".5f"),
    "BAND": ("band", ""),
    "STATUS": ("status", ""),
    "FLUX (nJy)": ("flux", "+.1f"),
    "ERROR": ("flux_err", ".1f"),
    "MAG": ("magnitude", ".3f"),
    "LIMIT (nJy)": ("limiting_flux", ".1f"),
    "LIMIT (MAG)": ("limiting_magnitude", ".2f"),
    "DETECTOR": ("detector", ""),
    "FLAGS": ("flags", ""),
    "REASON": ("reason", ""),
}
_PLOT_SUFFIXES = (".png", ".svg", ".pdf")


class OutputFormat(enum.StrEnum):
    TABLE = "table"
    JSON = "json"
    CSV = "csv"
    PLOT = "plot"


_FORMATS_BY_SUFFIX = {".json": OutputFormat.JSON, ".csv": OutputFormat.CSV} | dict.fromkeys(
    _PLOT_SUFFIXES, OutputFormat.PLOT
)


def _encode_text(points: list[LightCurvePoint], output_format: OutputFormat) -> bytes:
    if output_format is OutputFormat.JSON:
        return msgspec.json.encode(points) + b"\n"
    if output_format is OutputFormat.CSV:
        writer = csv.writer(output := io.StringIO(), lineterminator="\n")
        writer.writerows([LightCurvePoint.__struct_fields__, *map(msgspec.structs.astuple, points)])
        return output.getvalue().encode()
    rows = (
        [
            None if (value := getattr(point, name)) in (None, "") else format(value, specification)
            for name, specification in _TABLE_COLUMNS.values()
        ]
        for point in points
    )
    return "".join(f"{line}\n" for line in format_table(list(_TABLE_COLUMNS), rows)).encode()


# A negative declination would be taken for an option.
@app.command(context_settings={"ignore_unknown_options": True})
@expand_option_groups
def show_light_curve(
    *,
    ra_text: Annotated[str, typer.Argument(metavar="RA", help="ICRS right ascension: degrees or HH:MM:SS.")],
    dec_text: Annotated[str, typer.Argument(metavar="DEC", help="ICRS declination: degrees or DD:MM:SS.")],
    radius_arcsec: Annotated[
        float, typer.Option(metavar="ARCSEC", help="The largest distance of a detection.")
    ] = MATCH_RADIUS_ARCSEC,
    since: SinceOption = None,
    until: UntilOption = None,
    night: OptionalNightOption = None,
    output_format: Annotated[
        OutputFormat | None, typer.Option("--format", help="Default: by the suffix of --output, or table.")
    ] = None,
    output_path: Annotated[
        Path | None, typer.Option("--output", "-o", dir_okay=False, help="Default: stdout.")
    ] = None,
    as_json: JsonOption = False,
    allow_partial: AllowPartialOption = False,
    instruments: InstrumentsOption = None,
    gateway: GatewayOptions,
) -> None:
    """List every exposure of a position as detected, a limit or not searched, oldest first."""
    from polaris_relay.client.subscriber import Subscriber
    from polaris_relay.client.subscription.light_curves import plot_light_curve

    ra, dec = parse_position(ra_text, dec_text)
    if night is not None:
        since, until = map(format_time, parse_time_range(night, since, until))
    suffix = output_path.suffix.lower() if output_path else ""
    output_format = OutputFormat.JSON if as_json else output_format or _FORMATS_BY_SUFFIX.get(suffix)
    if output_format is OutputFormat.PLOT and suffix not in _PLOT_SUFFIXES:
        raise InvalidInputError(f"--format plot needs --output with the suffix {' or '.join(_PLOT_SUFFIXES)}")
    if output_format is None and output_path is not None:
        raise InvalidInputError(f"--output needs --format, or the suffix {' or '.join(_FORMATS_BY_SUFFIX)}")
    with Subscriber(*gateway.resolve_access(is_operator=True), instrument=instruments) as subscriber:
        points = subscriber.list_light_curve_points(
            ra, dec, since, until, radius_arcsec=radius_arcsec, allow_partial=allow_partial
        )
    if not points:
        typer.echo(f"Warning: no published exposure covers {ra=} {dec=}", err=True)
    if output_format is OutputFormat.PLOT:
        figure = plot_light_curve(points, f"RA {ra:.6f}, Dec {dec:+.6f}")
        figure.savefig(output := io.BytesIO(), format=suffix[1:], dpi=150)
        body = output.getvalue()
    else:
        body = _encode_text(points, output_format or OutputFormat.TABLE)
    if output_path is None:
        typer.echo(body, nl=False)
    else:
        write_atomically(output_path, body)
