// The health badge, the headline figures and the event list.

import { createElement } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatInteger, formatTime } from "./format.js";

function listSiteProblems({ name, status }) {
  if (!status) return [`${name} unreachable`];
  const problems = status.nodes.filter((node) => !node.is_up).map((node) => `${node.name} down`);
  return status.is_recovered ? problems : [...problems, `${name} recovering`];
}

export function renderHealth({ sites, links, images, time, deadline_s }) {
  const problems = [
    ...sites.flatMap(listSiteProblems),
    ...links.filter((link) => link.is_up === false).map((link) => `${link.name} down`),
  ];
  const overdue = images.filter(
    ({ summary }) => !summary.batch && time - summary.exposure.readout_time > deadline_s,
  );
  if (overdue.length) problems.unshift(`${formatCount(overdue.length, "image")} past the deadline`);
  if (!problems.length) return createElement("span", { class: "badge up" }, "All sites and links up");
  return createElement(
    "span",
    { class: `badge ${overdue.length ? "down" : "warning"}` },
    problems.join(" · "),
  );
}

function renderFigure(label, value, note, className = "") {
  return createElement(
    "div",
    { class: "panel figure" },
    createElement("h2", {}, label),
    createElement("strong", { class: className }, value),
    createElement("small", {}, note),
  );
}

function renderPublishingSite({ sites, publishing_site }) {
  const site = sites.find(({ name }) => name === publishing_site);
  if (!site) return renderFigure("Publishing site", "–", "no batch yet");
  const note = site.role === "standby" ? "failover to the standby" : "the primary";
  return renderFigure("Publishing site", site.name, note, site.role);
}

function renderDeliveries({ totals, deadline_s }) {
  const deadlineLabel = `Within ${formatDuration(deadline_s)}`;
  if (!totals.latest) {
    const labels = ["Alert latency", deadlineLabel, "Alerts delivered"];
    return labels.map((label) => renderFigure(label, "–", "waiting for the next batch"));
  }
  const { latest, batch_count, late_count } = totals;
  const onTimeCount = batch_count - late_count;
  const onTimePercent = Math.floor((1000 * onTimeCount) / batch_count) / 10;
  const latencyNote = `latest; maximum ${formatDuration(totals.max_latency_s)}`;
  const onTimeNote = `${formatInteger(onTimeCount)} of ${formatCount(batch_count, "batch", "batches")}`;
  return [
    renderFigure("Alert latency", formatDuration(latest.latency_s), latencyNote, latest.late ? "down" : ""),
    renderFigure(deadlineLabel, `${onTimePercent}%`, onTimeNote, onTimePercent < 99 ? "down" : "up"),
    renderFigure("Alerts delivered", formatInteger(totals.alert_count), "since the dashboard started"),
  ];
}

function renderLargestBacklog({ sites }) {
  const reachable = sites.filter((site) => site.backlog);
  const [site] = reachable.sort((a, b) => b.backlog.object_count - a.backlog.object_count);
  if (!site) return renderFigure("Largest backlog", "–", "no site answers");
  const { object_count, size_bytes } = site.backlog;
  if (!object_count)
    return renderFigure("Largest backlog", "none", `at ${reachable.length} of ${sites.length} sites`);
  const note = `${formatBytes(size_bytes)} at ${site.name}`;
  return renderFigure(
    "Largest backlog",
    formatCount(object_count, "image"),
    note,
    object_count > 1 ? "warning" : "",
  );
}

function renderFirstFullDisk({ sites }) {
  const [first] = sites.flatMap((site) => Object.entries(site.disk_full_s)).sort((a, b) => a[1] - b[1]);
  if (!first) return renderFigure("First disk full in", "–", "no recent images");
  const [relay, seconds] = first;
  return renderFigure("First disk full in", formatDuration(seconds), relay);
}

export function renderSummary(snapshot) {
  const renderers = [renderPublishingSite, renderDeliveries, renderLargestBacklog, renderFirstFullDisk];
  return renderers.map((render) => render(snapshot));
}

export function renderChanges({ changes, sites }) {
  if (!changes.length) return createElement("li", { class: "empty" }, "No state changes yet.");
  return changes.map(({ time, subject, state }) =>
    createElement(
      "li",
      {},
      createElement("time", {}, formatTime(time)),
      createElement("span", {}, subject),
      createElement("b", { class: sites.find(({ name }) => name === state)?.role ?? state }, state),
    ),
  );
}
