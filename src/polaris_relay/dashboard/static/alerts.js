// The cards of recent alerts, with their cutouts.

import { createElement } from "./dom.js";

const CUTOUT_KINDS = ["science", "reference", "difference"];

export function renderCutouts({ alert, has_cutouts }) {
  return CUTOUT_KINDS.map((kind) => {
    const src = `api/cutout?${new URLSearchParams({ alert_id: alert.alertId, kind })}`;
    const image = has_cutouts
      ? createElement("img", { src, alt: `${kind} cutout` })
      : createElement("span", { class: "placeholder" }, "pending");
    return createElement("span", {}, image, createElement("small", {}, kind));
  });
}

function renderAlert(view) {
  const { alertId, ra, dec, x, y, snr, band, isNegative } = view.alert;
  const position =
    ra === null ? `x ${x.toFixed(1)}, y ${y.toFixed(1)}` : `RA ${ra.toFixed(4)}°, Dec ${dec.toFixed(4)}°`;
  const details = [isNegative ? "▼ fainter" : "▲ brighter", `S/N ${snr.toFixed(1)}`, band && `${band} band`];
  return createElement(
    "article",
    { "data-key": alertId },
    createElement(
      "button",
      { class: "cutouts", "data-alert-id": alertId, "aria-label": `Enlarge the cutouts of ${alertId}` },
      renderCutouts(view),
    ),
    createElement("h3", {}, alertId),
    createElement("p", {}, details.filter(Boolean).join(" · ")),
    createElement("time", {}, `${view.readout_time.slice(0, 19).replace("T", " ")} UTC`),
    createElement("small", {}, position),
  );
}

export function renderAlerts({ alerts, health }) {
  if (alerts.length) return alerts.map(renderAlert);
  const nodes = Object.values(health.sites).flatMap((site) => site.nodes);
  const hasGateway = nodes.some((node) => node.role === "gateway" && node.is_up);
  const { alert_count, withdrawn_alert_count } = health.timeliness;
  const text = alert_count || withdrawn_alert_count ? "No recent alerts received." : "No alerts yet.";
  return createElement("p", { class: "empty" }, hasGateway ? text : "Unknown: no gateway answers.");
}
