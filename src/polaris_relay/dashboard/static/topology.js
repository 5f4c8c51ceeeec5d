// The row of sites, with the links between neighbors beside them and every other link below.

import { createElement } from "./dom.js";
import { formatBytes, formatDuration, formatInteger, formatRate } from "./format.js";

const FAULT_VERBS = { links: ["Cut", "Restore"], sites: ["Kill", "Start"] };

function renderFaultButton({ faults }, kind, name) {
  if (!faults) return null;
  const isUp = faults[kind][name];
  const verb = FAULT_VERBS[kind][isUp ? 0 : 1];
  const attributes = {
    class: isUp ? null : "restore",
    "aria-label": `${verb} ${name}`,
    "data-fault-path": `api/${kind}/${name}/${isUp ? "down" : "up"}`,
  };
  return createElement("button", attributes, verb);
}

function renderRow(label, value) {
  return createElement(
    "div",
    { class: "row" },
    createElement("span", {}, label),
    createElement("b", {}, value),
  );
}

function renderNode(site, node) {
  const label = [
    createElement("i", { class: `swatch round ${node.is_up ? "up" : "down"}` }),
    node.name.replace(`${site.name}-`, ""),
  ];
  if (!node.is_up || node.role !== "relay" || !node.capacity_bytes) {
    return renderRow(label, node.is_up ? "up" : "down");
  }
  const fullSeconds = site.disk_full_s[node.name];
  const freeSpace = `${formatBytes(node.free_bytes)} free`;
  const usedFraction = 1 - node.free_bytes / node.capacity_bytes;
  const title = `${freeSpace} of ${formatBytes(node.capacity_bytes)}`;
  const usage = createElement("progress", {
    value: usedFraction,
    title,
    class: usedFraction > 0.9 ? "down" : null,
  });
  return renderRow(
    [label, usage],
    fullSeconds === undefined ? freeSpace : `full in ${formatDuration(fullSeconds)}`,
  );
}

function renderSiteDetails(site) {
  if (!site.status) return createElement("p", { class: "empty" }, site.error ?? "Connecting…");
  const { object_count, size_bytes, drain_s } = site.backlog;
  const drainTime = drain_s === null ? "not draining" : formatDuration(drain_s);
  return [
    renderRow("Images held", formatInteger(site.status.held_count)),
    renderRow(
      "Backlog",
      object_count ? `${formatInteger(object_count)} · ${formatBytes(size_bytes)}` : "none",
    ),
    renderRow("Time to drain", object_count ? drainTime : "–"),
    createElement(
      "div",
      { class: "nodes" },
      site.status.nodes.map((node) => renderNode(site, node)),
    ),
  ];
}

function renderSite(snapshot, site, index) {
  const isPublishing = site.status !== null && site.name === snapshot.publishing_site;
  const state = site.status ? site.role : "unreachable";
  return createElement(
    "article",
    {
      class: `site ${state} ${isPublishing ? "publishing" : ""}`,
      style: `grid-column: ${2 * index + 1}`,
      "data-site": site.name,
    },
    createElement(
      "div",
      { class: "row" },
      createElement("h3", {}, site.name),
      renderFaultButton(snapshot, "sites", site.name),
    ),
    createElement("span", { class: "badge" }, isPublishing ? `${state} · publishing` : state),
    renderSiteDetails(site),
  );
}

function renderLink(snapshot, link, style = null) {
  const state = { true: "up", false: "down", null: "unknown" }[link.is_up];
  const activePriority = ["fresh", "bulk", "alert"].find((priority) => link.bytes_per_s[priority] > 0);
  const roundTrip = link.is_up && link.rtt_s !== null ? ` · ${Math.round(1000 * link.rtt_s)} ms` : "";
  const renderRate = ([priority, rate]) =>
    renderRow([createElement("i", { class: `swatch ${priority}` }), priority], rate ? formatRate(rate) : "–");
  return createElement(
    "div",
    { class: "link", style, "data-link": link.name, "data-state": state },
    createElement(
      "div",
      { class: "row" },
      createElement(
        "span",
        {},
        createElement("h3", {}, link.name),
        createElement("b", { class: state }, state + roundTrip),
      ),
      renderFaultButton(snapshot, "links", link.name),
    ),
    createElement("div", {
      class: `line ${link.is_up && activePriority ? `active ${activePriority}` : state}`,
    }),
    createElement("div", { class: "rates" }, Object.entries(link.bytes_per_s).map(renderRate)),
  );
}

export function renderTopology(snapshot) {
  const { sites, links } = snapshot;
  const getIndexes = (link) =>
    link.sites.map((name) => sites.findIndex((site) => site.name === name)).sort((a, b) => a - b);
  const linksAfterSite = sites.slice(1).map(() => []);
  const bypassLinks = [];
  for (const link of links) {
    const [first, last] = getIndexes(link);
    if (last === first + 1) linksAfterSite[first].push(renderLink(snapshot, link));
    else {
      const style = `grid-row: ${bypassLinks.length + 2}; grid-column: ${2 * first + 1} / ${2 * last + 2}`;
      bypassLinks.push(renderLink(snapshot, link, style));
    }
  }
  const columns = `repeat(${sites.length - 1}, var(--site-width) minmax(165px, 1fr)) var(--site-width)`;
  return createElement(
    "div",
    { class: "diagram", style: `grid-template-columns: ${columns}` },
    sites.map((site, index) => renderSite(snapshot, site, index)),
    linksAfterSite.map((group, index) =>
      createElement("div", { class: "links", style: `grid-column: ${2 * index + 2}` }, group),
    ),
    bypassLinks,
  );
}
