"""Light curves as astropy tables and as plots. astropy and matplotlib load on first use."""

from collections import defaultdict
from typing import TYPE_CHECKING, Any

import msgspec

from polaris_relay.client.subscription.search_results import SearchResult
from polaris_relay.gateway_api.alert_search import ResultField
from polaris_relay.gateway_api.light_curves import LightCurvePoint, PointStatus
from polaris_relay.model.errors import PolarisError

if TYPE_CHECKING:
    from astropy.table import Table
    from matplotlib.figure import Figure


def _describe_field(field: msgspec.inspect.Field) -> ResultField:
    value_type, unit = field.type, None
    if isinstance(value_type, msgspec.inspect.Metadata):
        unit = (value_type.extra or {})["unit"]
        value_type = value_type.type
    if isinstance(value_type, msgspec.inspect.UnionType):
        value_type = value_type.types[0]
    names: dict[type, str] = {msgspec.inspect.FloatType: "double", msgspec.inspect.BoolType: "boolean"}
    return ResultField(field.name, names.get(type(value_type), "string"), unit)


def create_light_curve_table(points: list[LightCurvePoint]) -> "Table":
    description: Any = msgspec.inspect.type_info(LightCurvePoint)
    fields = list(map(_describe_field, description.fields))
    return SearchResult(
        fields, [[getattr(point, field.name) for point in points] for field in fields]
    ).to_table()


def plot_light_curve(light_curve: "Table | list[LightCurvePoint]", title: str = "") -> "Figure":
    """Return a figure with the flux of each band against time, and a legend.

    An exposure without a calibrated value is a mark at the lower edge, so it does not look like a zero.
    """
    try:
        from matplotlib.figure import Figure
    except ImportError as error:
        raise PolarisError(f"cannot plot: {error}; install the extra `plot`") from error
    if isinstance(light_curve, list):
        points = light_curve
    else:
        columns = (light_curve[name].tolist() for name in LightCurvePoint.__struct_fields__)
        points = list(map(LightCurvePoint, *columns))
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.add_subplot(title=title, xlabel="MJD (TAI)", ylabel="Difference flux (nJy)")
    axes.ticklabel_format(axis="x", useOffset=False)
    axes.axhline(0, color="0.8", linewidth=0.8)
    series = defaultdict(list)
    for point in points:
        if point.midpoint_mjd_tai is not None:
            value = point.flux if point.status == PointStatus.DETECTED else point.limiting_flux
            key = str(point.status), point.band or "no band", value is not None
            series[key].append((point.midpoint_mjd_tai, value, point.flux_err or 0.0))
    bands = sorted({band for _, band, _ in series})
    for (status, band, is_calibrated), rows in sorted(series.items()):
        times, values, errors = zip(*rows, strict=True)
        # A dollar sign in a band's name would begin a formula.
        label, color = f"{band}: {status.replace('_', ' ')}".replace("$", r"\$"), f"C{bands.index(band)}"
        if not is_calibrated:
            marker = {PointStatus.DETECTED: "*", PointStatus.LIMIT: "|"}.get(PointStatus(status), "x")
            label += {PointStatus.DETECTED: ", no zero point", PointStatus.LIMIT: ", depth unknown"}.get(
                PointStatus(status), ""
            )
            transform = axes.get_xaxis_transform()
            axes.plot(times, [0.02] * len(times), marker, color=color, label=label, transform=transform)
        elif status == PointStatus.DETECTED:
            axes.errorbar(times, values, errors, fmt="o", color=color, label=label)
        else:
            axes.plot(times, values, "v", color=color, fillstyle="none", label=f"{label} (5 sigma)")
    if undated_count := len(points) - sum(map(len, series.values())):
        axes.set_xlabel(f"MJD (TAI); exposures without one are omitted: {undated_count}")
    if series:
        figure.legend(loc="outside right upper")
    return figure
