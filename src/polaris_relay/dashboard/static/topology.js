// The sites in a row (a column on a narrow screen), with the links between neighbors and the other links after.

import { renderBacklogHistory } from "./charts.js";
import { createElement } from "./dom.js";
import { formatBacklogSize, formatBytes, formatDuration, formatInteger, formatRate } from "./format.js";

const FAULT_VERBS = { links: ["Cut", "Restore"], sites: ["Kill", "Start"] };
const FULL_DISK_FRACTION = 0.9;

function renderFaultButton({ faults }, kind, name) {
  if (!faults) return null;
  const isUp = faults[kind][name];
  const verb = FAULT_VERBS[kind][isUp ? 0 : 1];
  const attributes = {
    class: isUp ? null : "restore",
    disabled: faults.is_locked && "",
    "aria-label": `${verb} ${name}`,
    "data-fault-path": `api/${kind}/${name}/${isUp ? "down" : "up"}`,
  };
  return createElement("button", attributes, verb);
}

function renderRow(label, value, attributes = {}) {
  return createElement(
    "div",
    { ...attributes, class: `row ${attributes.class ?? ""}` },
    createElement("span", {}, label),
    createElement("b", {}, value),
  );
}

/** Returns the class name and the text of the state of `node`. */
function describeNode(node, { state: siteState, limitation }) {
  if (node.waiting_reason) return ["warning", "waiting"];
  if (!node.is_up && ["unknown", "unreachable"].includes(siteState)) return ["pending", "unknown"];
  if (!node.is_up) return ["critical", "down"];
  if (node.disk_history?.mount_error) return ["critical", "not mounted"];
  if (node.storage_error) return ["critical", "disk failing"];
  if (Object.keys(node.pipeline_errors).length) return ["critical", "cannot process"];
  if (!node.capacity_bytes) return ["healthy", "up"];
  const isFull = limitation === "no space" || 1 - node.free_bytes / node.capacity_bytes > FULL_DISK_FRACTION;
  return [isFull ? "warning" : "healthy", `${formatBytes(node.free_bytes)} free`];
}

function renderNode(siteName, site, node) {
  const [className, text] = describeNode(node, site);
  const label = [createElement("i", { class: "swatch round" }), node.name.replace(`${siteName}-`, "")];
  return renderRow(label, text, { class: className, "data-node": node.name });
}

function formatBacklog(backlog) {
  if (!backlog) return "unknown";
  if (!backlog.image_count) return "none";
  const count = formatInteger(backlog.image_count);
  return `${backlog.is_estimate ? "≈ " : ""}${count} · ${formatBacklogSize(backlog)}`;
}

function formatDrainTime({ drain_s, incoming_bytes_per_s }, { postponed_count, backlog_count }) {
  if (postponed_count && !backlog_count) return "awaits a relay";
  if (drain_s !== null) return formatDuration(drain_s);
  if (incoming_bytes_per_s === null) return "unknown";
  return incoming_bytes_per_s ? `moving, ${formatRate(incoming_bytes_per_s)}` : "stalled";
}

function renderSite(snapshot, name, index) {
  const { role, state, status, backlog, nodes, limitation } = snapshot.health.sites[name];
  const isPublishing = name === snapshot.health.publishing.site;
  const unprocessedCount = snapshot.descriptions.unprocessed_counts[name];
  const drainTime = status ? formatDrainTime(snapshot.forecasts[name], status) : "unknown";
  return createElement(
    "article",
    { class: `site ${role}`, style: `--column: ${2 * index + 1}`, "data-site": name, "data-state": state },
    createElement(
      "div",
      { class: "row" },
      createElement("h3", {}, name),
      renderFaultButton(snapshot, "sites", name),
    ),
    createElement(
      "div",
      { class: "badges" },
      limitation
        ? createElement("span", { class: "badge critical" }, limitation)
        : createElement("span", { class: "badge" }, isPublishing ? "publishing" : role),
      state !== "up" && createElement("span", { class: `badge ${state}` }, state),
    ),
    renderRow("Images held", status ? formatInteger(status.held_count - status.held_supplement_count) : "unknown"),
    renderRow("Backlog", formatBacklog(backlog)),
    renderRow("Drains in", backlog?.image_count ? drainTime : "–"),
    unprocessedCount && renderRow("Unprocessed", unprocessedCount, { class: "wrapping" }),
    renderBacklogHistory(snapshot, name),
    createElement(
      "div",
      { class: "nodes" },
      nodes.map((node) => renderNode(name, { state, limitation }, node)),
    ),
  );
}

function renderLink(snapshot, link, style = null) {
  const rates = snapshot.link_rates[link.name];
  const isBusy = link.is_up && rates.fresh + rates.bulk > 0;
  const state = { true: isBusy ? "busy" : "up", false: "down", null: "unknown" }[link.is_up];
  const roundTrip = link.is_up && link.rtt_s !== null ? ` · ${Math.round(1000 * link.rtt_s)} ms` : "";
  const describeRate = (rate) => (rate === null ? "unknown" : rate ? formatRate(rate) : "–");
  const renderRate = ([priority, rate]) => renderRow(priority, link.is_up === false ? "–" : describeRate(rate));
  return createElement(
    "div",
    { class: `link ${style ? "bypass" : ""}`, style, "data-link": link.name, "data-state": state },
    createElement("h3", {}, link.name),
    createElement(
      "div",
      { class: "row" },
      createElement("b", {}, state + roundTrip),
      renderFaultButton(snapshot, "links", link.name),
    ),
    createElement("div", { class: "line" }),
    createElement("div", { class: "rates" }, Object.entries(rates).map(renderRate)),
  );
}

export function renderTopology(snapshot) {
  const names = Object.keys(snapshot.health.sites);
  const linksAfterSite = names.map(() => []);
  const bypassLinks = [];
  for (const link of snapshot.health.links) {
    const [first, last] = link.sites.map((name) => names.indexOf(name)).sort((a, b) => a - b);
    if (last === first + 1) linksAfterSite[first].push(renderLink(snapshot, link));
    else {
      const style = `--row: ${bypassLinks.length + 2}; --column: ${2 * first + 1} / ${2 * last + 2}`;
      bypassLinks.push(renderLink(snapshot, link, style));
    }
  }
  const renderSiteAndLinks = (name, index) => [
    renderSite(snapshot, name, index),
    index < names.length - 1 &&
      createElement("div", { class: "links", style: `--column: ${2 * index + 2}` }, linksAfterSite[index]),
  ];
  const style = `--gap-count: ${names.length - 1}`;
  return createElement("div", { class: "diagram", style }, names.map(renderSiteAndLinks), bypassLinks);
}
