// The headline figures.

import { createElement } from "./dom.js";
import { formatBacklogSize, formatCount, formatDuration, formatInteger } from "./format.js";

const ON_TIME_TARGET = 0.99;
const LATENCY_NOTES = {
  on_time: "readout to gateway, newest image",
  late: "the newest image was late",
  undelivered: "alerts are not being delivered",
  overdue: "an image is past its deadline",
  pending: "an image is waiting for its batch",
  repaired: "the newest image failed and was repaired",
};

function renderFigure(name, label, value, note, className = null) {
  return createElement(
    "div",
    { class: "panel figure", "data-figure": name },
    createElement("h2", {}, label),
    createElement("strong", { class: className }, value),
    createElement("small", {}, note),
  );
}

function renderPublishingSite({ health: { sites, publishing } }) {
  if (!publishing.is_known) return renderFigure("publishing", "Publishing site", "unknown", publishing.reason);
  const className = sites[publishing.site]?.role ?? "critical";
  return renderFigure(
    "publishing",
    "Publishing site",
    publishing.site ?? "none",
    publishing.reason,
    className,
  );
}

function renderLatency({ health: { latency: image, timeliness } }) {
  const render = (...values) => renderFigure("latency", "Alert latency", ...values);
  if (timeliness.silent_source) return render("unknown", `${timeliness.silent_source} does not answer`);
  if (!image) return render("–", "no batch yet");
  if (image.is_withdrawn) return render("withdrawn", "the alerts of the newest image");
  if (image.state === "failed") return render("no alerts", "no detector was subtracted", "critical");
  if (image.state === "unknown") return render("unknown", "the delivery time was not recorded");
  const value = `${image.is_available ? "" : "> "}${formatDuration(image.elapsed_s)}`;
  const isOnTime = ["on_time", "pending", "repaired"].includes(image.state);
  return render(value, LATENCY_NOTES[image.state], isOnTime ? null : "critical");
}

function renderOnTimeShare({ health: { timeliness }, descriptions }) {
  const deadline = timeliness.deadline_s ? formatDuration(timeliness.deadline_s) : "deadline";
  const label = `Within ${deadline}, last 24 h`;
  if (descriptions.on_time_share === null) return renderFigure("on-time", label, "–", "no image is due");
  if (timeliness.on_time_share === null) {
    return renderFigure("on-time", label, "unknown", descriptions.on_time_counts);
  }
  const className = timeliness.on_time_share < ON_TIME_TARGET ? "critical" : "healthy";
  return renderFigure("on-time", label, descriptions.on_time_share, descriptions.on_time_counts, className);
}

function renderAlertCount({ health: { timeliness, sites }, descriptions }) {
  if (!Object.values(sites).some(({ status }) => status)) {
    return renderFigure("alerts", "Alerts, last 24 h", "unknown", "no site answers");
  }
  const hasLosses = timeliness.detector_problems.some(({ status }) => status !== "ok");
  const detectors = formatCount(timeliness.detector_count, "detector");
  const origin = hasLosses ? `of ${detectors} ${descriptions.detector_problems}` : `from ${detectors}`;
  const withdrawnCount = timeliness.withdrawn_alert_count;
  const note = withdrawnCount ? `without ${formatInteger(withdrawnCount)} withdrawn, ${origin}` : origin;
  const value = `${timeliness.silent_source ? "≥ " : ""}${formatInteger(timeliness.alert_count)}`;
  return renderFigure("alerts", "Alerts, last 24 h", value, note, hasLosses ? "warning" : null);
}

function renderLargestBacklog({ health: { sites } }) {
  const render = (...values) => renderFigure("backlog", "Largest backlog", ...values);
  const unknownNames = Object.keys(sites).filter((name) => !sites[name].backlog);
  const [largest] = Object.entries(sites)
    .filter(([, { backlog }]) => backlog?.image_count)
    .sort(([, first], [, second]) => second.backlog.image_count - first.backlog.image_count);
  if (!largest && unknownNames.length) return render("unknown", `no data on ${unknownNames.join(", ")}`);
  if (!largest) return render("none", "no site lacks an image");
  const [name, { backlog }] = largest;
  const note = `${formatBacklogSize(backlog)} at ${name}${backlog.is_estimate ? ", estimated" : ""}`;
  return render(formatCount(backlog.image_count, "image"), note, backlog.image_count > 1 ? "warning" : null);
}

function renderFirstFullDisk({ forecasts, health: { timeliness } }) {
  if (timeliness.silent_source) {
    return renderFigure("disk", "First disk full in", "unknown", `${timeliness.silent_source} does not answer`);
  }
  const [first] = Object.values(forecasts)
    .flatMap(({ disk_full_s }) => Object.entries(disk_full_s))
    .sort((a, b) => a[1] - b[1]);
  const [value, note] = first ? [formatDuration(first[1]), first[0]] : ["–", "no recent images"];
  return renderFigure("disk", "First disk full in", value, note);
}

export function renderSummary(snapshot) {
  return [
    renderPublishingSite,
    renderLatency,
    renderOnTimeShare,
    renderAlertCount,
    renderLargestBacklog,
    renderFirstFullDisk,
  ].map((render) => render(snapshot));
}
