// The chart of latency and copies by image, and each site's backlog over time.
// Text is HTML and only shapes scale, so the charts are readable at every width.

import { createElement, renderCommands, renderLegend } from "./dom.js";
import { formatDuration, formatTime, getCopyState } from "./format.js";

const MIN_LATENCY_SECONDS = 0.1;
const LATENCY_TICKS_SECONDS = [0.1, 1, 10, 600, 36000];
const MIN_TICK_DISTANCE_PERCENT = 11;
const LABEL_WIDTH_PX = 64;
const MIN_COLUMN_WIDTH_PX = 16;
const MAX_COLUMN_WIDTH_PX = 60;
const TIME_LABEL_WIDTH_PX = 96;
const MIN_HISTORY_SECONDS = 120;

function getBarClass({ state, summary, is_withdrawn }, sites) {
  if (is_withdrawn) return "withdrawn";
  if (state === "unknown") return "not_science";
  return state === "on_time" ? sites[summary.batch.processing_site]?.role : state;
}

function describeImage({ state, summary, elapsed_s, is_available }, note) {
  const suffix = is_available ? "" : state === "unknown" ? " or more" : " so far";
  const time = `${formatDuration(elapsed_s)}${suffix}`;
  const origin = summary.batch ? ` from ${summary.batch.processing_site}` : "";
  return `${summary.object_key[1]}: ${state.replace("_", " ")}${origin}, ${time}${note ? `; ${note}` : ""}`;
}

function renderColumn({ health, descriptions }, image, getPercent) {
  const { object_key, batch, partial } = image.summary;
  const label = describeImage(image, descriptions.image_notes[object_key[1]]);
  const isLoss = ({ status }) => status !== "ok" && !image.repaired_statuses.includes(status);
  const hasLosses = partial || batch?.outcome?.problems.some(isLoss);
  const bar = createElement(
    "span",
    { class: `bar ${getBarClass(image, health.sites)}`, style: `height: ${getPercent(image.elapsed_s)}%` },
    hasLosses && createElement("b", { class: "mark" }, "!"),
  );
  return createElement(
    "button",
    {
      "data-key": object_key[1],
      "data-image-id": object_key[1],
      "data-state": image.is_withdrawn ? "withdrawn" : image.state,
      "aria-label": label,
      title: label,
    },
    createElement("span", { class: "plot" }, bar),
    Object.keys(health.sites).map((site) =>
      createElement("span", { class: `copy ${getCopyState(image.summary, site)}`, "data-copy-site": site }),
    ),
  );
}

function renderAxis({ sites, timeliness: { deadline_s } }, getPercent) {
  const renderTick = (seconds, className = "") =>
    createElement(
      "div",
      { class: `tick ${className}`, style: `bottom: ${getPercent(seconds)}%` },
      createElement("span", {}, formatDuration(seconds)),
    );
  const isSeparate = (seconds) =>
    !deadline_s || Math.abs(getPercent(seconds) - getPercent(deadline_s)) > MIN_TICK_DISTANCE_PERCENT;
  const ticks = LATENCY_TICKS_SECONDS.filter((seconds) => getPercent(seconds) < 100 && isSeparate(seconds));
  return createElement(
    "div",
    { class: "axis" },
    createElement(
      "div",
      { class: "plot" },
      ticks.map((seconds) => renderTick(seconds)),
      deadline_s && renderTick(deadline_s, "deadline"),
    ),
    Object.keys(sites).map((site) => createElement("div", { class: "site-label" }, site)),
  );
}

function renderLegends({ sites }) {
  const processingSites = Object.entries(sites).filter(([, { role }]) =>
    ["primary", "standby"].includes(role),
  );
  return createElement(
    "div",
    { class: "legends" },
    renderLegend([
      ...processingSites.reverse().map(([name, { role }]) => [role, `from ${name}`]),
      ["late", "late"],
      ["failed", "failed"],
      ["repaired", "repaired"],
      ["withdrawn", "withdrawn"],
      ["overdue", "overdue or undelivered"],
      ["pending", "pending"],
      ["not_science", "not science, or unknown"],
      ["mark", "detector problems"],
    ]),
    renderLegend(["held", "partial", "missing", "evicted", "unknown"].map((state) => [state, state])),
  );
}

/** Shows as many of the newest images as fit in `widthPixels`. */
export function renderImageChart(snapshot, widthPixels) {
  const { health } = snapshot;
  const plotWidth = Math.max(widthPixels - LABEL_WIDTH_PX, MIN_COLUMN_WIDTH_PX);
  const images = health.images.slice(-Math.floor(plotWidth / MIN_COLUMN_WIDTH_PX));
  const columnCount = Math.max(images.length, Math.ceil(plotWidth / MAX_COLUMN_WIDTH_PX));
  const maxSeconds =
    2.5 * Math.max(health.timeliness.deadline_s, 1, ...images.map((image) => image.elapsed_s));
  const getDecades = (seconds) => Math.log10(Math.max(seconds / MIN_LATENCY_SECONDS, 1));
  const getPercent = (seconds) => (100 * getDecades(seconds)) / getDecades(maxSeconds);
  const labelStride = Math.ceil((TIME_LABEL_WIDTH_PX * columnCount) / plotWidth);
  const renderReadoutTime = ({ summary }, index) =>
    index % labelStride === 0 &&
    index + labelStride <= columnCount &&
    createElement(
      "time",
      { style: `grid-column: ${index + 1} / span ${labelStride}` },
      formatTime(summary.exposure.readout_time),
    );
  return [
    createElement(
      "div",
      { class: "image-chart", style: `--column-count: ${columnCount}; --label-width: ${LABEL_WIDTH_PX}px` },
      renderAxis(health, getPercent),
      createElement(
        "div",
        { class: "columns" },
        images.map((image) => renderColumn(snapshot, image, getPercent)),
      ),
      createElement("div", { class: "times" }, images.map(renderReadoutTime)),
    ),
    renderLegends(health),
  ];
}

export function renderMissedImages({ missed_images, missed_count }) {
  const remainder = missed_count - missed_images.length;
  return [
    missed_images.map(({ image_id, state }) =>
      createElement("button", { "data-key": image_id, "data-missed-id": image_id }, `${image_id}: ${state}`),
    ),
    remainder > 0 &&
      createElement("p", {}, renderCommands(`${remainder} earlier ones are in \`polaris report --json\`.`)),
  ];
}

/** All sites share one scale. */
export function renderBacklogHistory({ history, health: { time } }, site) {
  const startTime = Math.min(history[0].time, time - MIN_HISTORY_SECONDS);
  const maxCount = Math.max(4, ...history.flatMap(({ backlog_counts }) => Object.values(backlog_counts)));
  const getX = (pointTime) => ((100 * (pointTime - startTime)) / (time - startTime)).toFixed(2);
  const createStep = ({ time: endTime, backlog_counts }, index) => {
    if (!backlog_counts[site]) return "";
    const top = 100 - (100 * backlog_counts[site]) / maxCount;
    return `M${getX(history[index].time)},100V${top.toFixed(1)}H${getX(endTime)}V100Z`;
  };
  const peakCount = Math.max(0, ...history.map(({ backlog_counts }) => backlog_counts[site] ?? 0));
  const label = `last ${formatDuration(time - startTime)}: peak ${peakCount}`;
  return createElement(
    "figure",
    { class: "history" },
    createElement(
      "svg",
      { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": "true" },
      createElement("path", { d: history.slice(1).map(createStep).join("") }),
    ),
    createElement("figcaption", {}, label),
  );
}
