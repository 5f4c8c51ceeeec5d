// The plot and the table of a light curve. Each series is one path, so 100,000 exposures need few elements.

import { createElement, renderCommands } from "./dom.js";
import { formatNumber, formatReadout } from "./feed.js";
import { formatCount, formatInteger } from "./format.js";

const MAX_ROW_COUNT = 200;
const PLOT = { left: 46, top: 8, bottom: 208, inset: 16 };
/** The y of the strip below the plot, which has the exposures without a magnitude. */
const STRIP_Y = 222;
const HEIGHT_PX = 254;
const TIME_LABEL_WIDTH_PX = 72;
const MAGNITUDE_TICK_COUNT = 5;
const BAND_COLORS = new Map(
  Object.entries({ u: "#62a8ff", g: "#4fd6a0", r: "#ff7080", i: "#f5b750", z: "#ad93ff", y: "#d9a58a" }),
);
const OTHER_COLORS = ["#55d4e6", "#f08fd8", "#c5e063", "#e6edf8"];
/** Paths relative to a point. */
const MARKERS = {
  detected: { label: "brighter", path: "m-4 0a4 4 0 1 0 8 0a4 4 0 1 0-8 0" },
  negative: { label: "fainter", path: "m-4-4h8v8h-8z" },
  limit: { label: "5σ limit", path: "m-5-4h10l-5 9z" },
  not_searched: { label: "not searched", path: "m-4-4l8 8m0-8l-8 8" },
};

const getMjd = (point) => point.midpoint_mjd_tai;
const getMarker = (point) => (point.is_negative ? "negative" : point.status);
const getMagnitude = (point) =>
  ({ detected: point.magnitude, limit: point.limiting_magnitude })[point.status] ?? null;

/** Maps `values`, widened to `minSpan`, onto the pixels from `start` to `end`, with ticks at round values. */
function createAxis(values, minSpan, start, end, maxTickCount) {
  const minimum = values.reduce((first, second) => Math.min(first, second));
  const maximum = values.reduce((first, second) => Math.max(first, second));
  const span = Math.max(maximum - minimum, minSpan);
  const origin = (minimum + maximum - span) / 2;
  const power = 10 ** Math.floor(Math.log10(span / maxTickCount));
  const step = power * [1, 2, 5, 10].find((factor) => factor * power * maxTickCount >= span);
  const digitCount = Math.max(0, -Math.floor(Math.log10(step)));
  const getPixel = (value) => Number((start + ((value - origin) / span) * (end - start)).toFixed(1));
  const ticks = [];
  for (let index = Math.ceil(origin / step); index * step <= origin + span; index++) {
    ticks.push({ pixel: getPixel(index * step), label: (index * step).toFixed(digitCount) });
  }
  return { getPixel, ticks };
}

function assignColors(points) {
  const bands = [...new Set(points.map(({ band }) => band))];
  const getColor = (band, index) => BAND_COLORS.get(band) ?? OTHER_COLORS[index % OTHER_COLORS.length];
  return new Map(bands.map((band, index) => [band, getColor(band, index)]));
}

function renderPlot(points, colors, width) {
  const { left, top, bottom, inset } = PLOT;
  const tickCount = Math.max(2, Math.floor((width - left) / TIME_LABEL_WIDTH_PX));
  const time = createAxis(points.map(getMjd), 0.01, left + inset, width - 2 * inset, tickCount);
  const magnitudes = points.flatMap((point) =>
    [-1, 1].flatMap((sign) =>
      getMagnitude(point) === null ? [] : getMagnitude(point) + sign * point.magnitude_err,
    ),
  );
  const brightness = magnitudes.length
    ? createAxis(magnitudes, 1, top + inset, bottom - inset, MAGNITUDE_TICK_COUNT)
    : { ticks: [] };
  const series = new Map();
  for (const point of points) {
    const [marker, magnitude, x] = [getMarker(point), getMagnitude(point), time.getPixel(getMjd(point))];
    const key = `${marker} ${point.band}`;
    if (!series.has(key)) series.set(key, { marker, color: colors.get(point.band), path: "" });
    const y = magnitude === null ? STRIP_Y : brightness.getPixel(magnitude);
    const [barTop, barBottom] = [-1, 1].map((sign) =>
      brightness.getPixel?.(magnitude + sign * point.magnitude_err),
    );
    const errorBar = magnitude !== null && point.magnitude_err ? `M${x} ${barTop}V${barBottom}` : "";
    series.get(key).path += `M${x} ${y}${MARKERS[marker].path}${errorBar}`;
  }
  const grid = [
    `M${left} ${top}H${width - 1}V${bottom}H${left}z`,
    ...time.ticks.map(({ pixel }) => `M${pixel} ${top}V${bottom}`),
    ...brightness.ticks.map(({ pixel }) => `M${left} ${pixel}H${width}`),
  ];
  const renderLabel = (className, style, text) => createElement("small", { class: className, style }, text);
  return createElement(
    "div",
    { class: "plot", role: "img", "aria-label": "Magnitude against MJD. The table below has the values." },
    createElement(
      "svg",
      { width, height: HEIGHT_PX },
      createElement("path", { class: "grid", d: grid.join("") }),
      [...series.values()].map(({ marker, color, path }) =>
        createElement("path", { class: marker, style: `color: ${color}`, d: path }),
      ),
    ),
    time.ticks.map(({ pixel, label }) => renderLabel("time", `left: ${pixel}px`, label)),
    brightness.ticks.map(({ pixel, label }) => renderLabel("magnitude", `top: ${pixel}px`, label)),
    renderLabel("magnitude", `top: ${STRIP_Y}px`, "none"),
  );
}

function renderLegend(colors) {
  const renderMarker = ([name, { label, path }]) => {
    const symbol = createElement("path", { class: name, d: `M7 7${path}` });
    return createElement("span", {}, createElement("svg", { width: 14, height: 14 }, symbol), label);
  };
  const renderBand = ([band, color]) =>
    createElement(
      "span",
      {},
      createElement("i", { class: "swatch", style: `--color: ${color}` }),
      band ?? "no band",
    );
  return createElement(
    "div",
    { class: "legend" },
    Object.entries(MARKERS).map(renderMarker),
    [...colors].map(renderBand),
  );
}

function describeResult({
  status,
  magnitude,
  magnitude_err,
  limiting_magnitude,
  is_negative,
  reason,
  flags,
}) {
  if (status === "not_searched") return `not searched: ${reason}`;
  if (status === "limit")
    return limiting_magnitude === null ? "not detected" : `> ${limiting_magnitude.toFixed(2)}`;
  const value =
    magnitude === null ? "detected" : `${magnitude.toFixed(2)} ± ${formatNumber(magnitude_err, 2)}`;
  return [value, is_negative && "fainter", flags].filter(Boolean).join(", ");
}

function renderTable(points) {
  const renderRow = (tag, attributes, cells) =>
    createElement(
      "tr",
      attributes,
      cells.map((cell) => createElement(tag, {}, cell)),
    );
  const renderPoint = (point) =>
    renderRow("td", { "data-status": point.status, title: formatReadout(point.readout_time) }, [
      formatNumber(point.midpoint_mjd_tai, 4),
      point.image_id,
      point.band ?? "–",
      describeResult(point),
    ]);
  const table = createElement(
    "table",
    {},
    points.length > MAX_ROW_COUNT &&
      createElement("caption", {}, `The latest ${MAX_ROW_COUNT}. polaris lightcurve lists all of them.`),
    renderRow("th", {}, ["MJD (TAI)", "Image", "Band", "Magnitude"]),
    points.slice(-MAX_ROW_COUNT).reverse().map(renderPoint),
  );
  return createElement(
    "div",
    { class: "table", tabindex: 0, role: "group", "aria-label": "Exposures" },
    table,
  );
}

export function renderLightCurve({ points, warning }, width) {
  const note = warning && createElement("p", { class: "caution" }, renderCommands(warning));
  if (!points.length)
    return [note, createElement("p", { class: "empty" }, "No exposure covers this position.")];
  const countPoints = (status) => points.filter((point) => point.status === status).length;
  const counts = [
    formatCount(countPoints("detected"), "detection"),
    formatCount(countPoints("limit"), "limit"),
    `${formatInteger(countPoints("not_searched"))} not searched`,
  ];
  const colors = assignColors(points);
  const datedPoints = points.filter((point) => getMjd(point) !== null);
  const hasMagnitudes = points.some((point) => getMagnitude(point) !== null);
  const undatedCount = points.length - datedPoints.length;
  return [
    note,
    createElement(
      "div",
      { class: "title" },
      createElement("b", { role: "status" }, counts.join(" · ")),
      createElement("small", {}, "difference magnitude against MJD"),
    ),
    hasMagnitudes
      ? datedPoints.length > 0 && renderPlot(datedPoints, colors, width)
      : createElement("p", { class: "empty" }, "No magnitude to plot: that needs a search and a zero point."),
    undatedCount > 0 &&
      createElement("p", { class: "caution" }, `The plot omits ${formatCount(undatedCount, "exposure")} without an MJD.`),
    hasMagnitudes && renderLegend(colors),
    renderTable(points),
  ];
}
