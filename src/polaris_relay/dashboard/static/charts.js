// The SVG charts: latency above the grid of copies, and backlog over time. Lengths are viewBox units.

import { createElement, renderLegend } from "./dom.js";
import { formatBytes, formatDuration, formatTime } from "./format.js";

const IMAGE_CHART = { left: 62, right: 900, top: 10, bottom: 170, rowHeight: 20, minColumns: 24 };
const BACKLOG_CHART = { left: 34, right: 420, top: 8, bottom: 92, minDurationSeconds: 120 };
const MIN_LATENCY_SECONDS = 0.1;

function renderText(x, y, text, anchor = "end", className = null) {
  return createElement("text", { x, y, "text-anchor": anchor, class: className }, text);
}

function renderGridLine({ left, right }, y, label, className = "grid") {
  return createElement(
    "g",
    { class: className },
    createElement("line", { x1: left, x2: right, y1: y, y2: y }),
    renderText(left - 8, y, label),
  );
}

function renderRectangle(attributes, tooltip) {
  return createElement("rect", { rx: 2, ...attributes }, createElement("title", {}, tooltip));
}

/** A batch that preceded the dashboard's subscription has only its commit time. */
function getLatency({ summary: { batch, exposure }, delivery }, { sites, time }) {
  const siteName = (delivery ?? batch)?.processing_site;
  const role = sites.find(({ name }) => name === siteName)?.role;
  if (delivery) {
    const label = `processed at ${siteName}, delivered after`;
    return { seconds: delivery.latency_s, className: delivery.late ? "down" : role, label };
  }
  if (batch) {
    const label = `processed at ${siteName}, published after`;
    const seconds = (batch.commit_time ?? batch.publication_time) - exposure.readout_time;
    return { seconds, className: `${role} earlier`, label };
  }
  return { seconds: time - exposure.readout_time, className: "pending", label: "no batch after" };
}

function renderLatencies(snapshot, getColumn) {
  const { top, bottom, left } = IMAGE_CHART;
  const latencies = snapshot.images.map((image) => getLatency(image, snapshot));
  const maxSeconds = 2 * Math.max(snapshot.deadline_s, 1, ...latencies.map(({ seconds }) => seconds));
  const getDecades = (seconds) => Math.log10(Math.max(seconds / MIN_LATENCY_SECONDS, 1));
  const getY = (seconds) => bottom - ((bottom - top) * getDecades(seconds)) / getDecades(maxSeconds);
  const deadlineY = getY(snapshot.deadline_s);
  const ticks = [0.1, 1, 10, 600, 36000].filter(
    (tick) => tick < maxSeconds && Math.abs(getY(tick) - deadlineY) > 12,
  );
  const renderBar = ({ seconds, className, label }, index) => {
    const height = Math.max(bottom - getY(seconds), 2);
    const tooltip = `${snapshot.images[index].summary.object_key[1]}: ${label} ${formatDuration(seconds)}`;
    return renderRectangle(
      { ...getColumn(index), y: bottom - height, height, class: `latency ${className}` },
      tooltip,
    );
  };
  return [
    ticks.map((tick) => renderGridLine(IMAGE_CHART, getY(tick), formatDuration(tick))),
    latencies.map(renderBar),
    renderGridLine(IMAGE_CHART, deadlineY, formatDuration(snapshot.deadline_s), "deadline"),
    renderText(left + 4, deadlineY - 9, "deadline", "start", "deadline"),
  ];
}

function renderCopies({ images }, site, y, getColumn) {
  const height = IMAGE_CHART.rowHeight - 4;
  const renderCell = ({ summary }, index) => {
    const state = summary.copies[site.name];
    const details = `${formatBytes(summary.total_bytes)}, ${summary.saved ? "saved" : "not saved"}`;
    const tooltip = `${summary.object_key[1]} (${details}): ${state} at ${site.name}`;
    return renderRectangle({ ...getColumn(index), y, height, class: `copy ${state}` }, tooltip);
  };
  return createElement(
    "g",
    { "data-copies": site.name },
    renderText(IMAGE_CHART.left - 8, y + height / 2, site.name),
    images.map(renderCell),
  );
}

export function renderImageChart(snapshot) {
  const { images, sites } = snapshot;
  const { left, right, bottom, rowHeight, minColumns } = IMAGE_CHART;
  const columnWidth = (right - left) / Math.max(images.length, minColumns);
  const getColumn = (index) => ({ x: left + index * columnWidth + 2, width: columnWidth - 4 });
  const getRowY = (index) => bottom + 14 + index * rowHeight;
  const axisY = getRowY(sites.length) + 8;
  const renderReadoutTime = ({ summary }, index) =>
    index % 6 === 0 &&
    getColumn(index).x < right - 50 &&
    renderText(getColumn(index).x, axisY, formatTime(summary.exposure.readout_time), "start");
  const processingSites = sites.filter(({ role }) => role === "primary" || role === "standby");
  return [
    createElement(
      "svg",
      {
        viewBox: `0 0 ${right} ${axisY + 10}`,
        role: "img",
        "aria-label": "Alert latency and copies by image",
      },
      createElement("g", {}, renderLatencies(snapshot, getColumn)),
      sites.map((site, index) => renderCopies(snapshot, site, getRowY(index), getColumn)),
      images.map(renderReadoutTime),
      !images.length && renderText((left + right) / 2, bottom / 2, "No images yet.", "middle"),
    ),
    createElement(
      "div",
      { class: "legends" },
      renderLegend([
        ...processingSites.map(({ role, name }) => [role, `from ${name}`]),
        ["down", "late"],
        ["pending", "no batch yet"],
      ]),
      renderLegend(["held", "missing", "evicted", "unknown"].map((state) => [state, state])),
    ),
  ];
}

/** Returns path data with a gap wherever `site` did not answer. */
function createBacklogPath(history, site, getX, getY) {
  const createSegment = ({ time, backlog_counts }, index) => {
    if (!(site in backlog_counts)) return "";
    const command = index > 0 && site in history[index - 1].backlog_counts ? "L" : "M";
    return `${command}${getX(time).toFixed(1)},${getY(backlog_counts[site]).toFixed(1)}`;
  };
  return history.map(createSegment).join("");
}

export function renderBacklogChart({ history, sites, time }) {
  const { left, right, top, bottom, minDurationSeconds } = BACKLOG_CHART;
  const startTime = Math.min(history[0]?.time ?? time, time - minDurationSeconds);
  const maxCount =
    2 * Math.ceil(Math.max(4, ...history.flatMap((point) => Object.values(point.backlog_counts))) / 2);
  const getX = (pointTime) => left + ((right - left) * (pointTime - startTime)) / (time - startTime);
  const getY = (count) => bottom - ((bottom - top) * count) / maxCount;
  return [
    createElement(
      "svg",
      { viewBox: `0 0 ${right} ${bottom + 22}`, role: "img", "aria-label": "Backlog by site over time" },
      [0, maxCount / 2, maxCount].map((count) => renderGridLine(BACKLOG_CHART, getY(count), count)),
      sites.map(({ name, role }) =>
        createElement("path", { class: role, d: createBacklogPath(history, name, getX, getY) }),
      ),
      renderText(left, bottom + 14, formatTime(startTime), "start"),
      renderText(right, bottom + 14, formatTime(time)),
    ),
    renderLegend(sites.map(({ role, name }) => [role, name])),
  ];
}
