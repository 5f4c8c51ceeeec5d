// The cards of recent alerts, with their cutouts.

import { createElement } from "./dom.js";

const CUTOUT_KINDS = ["science", "reference", "difference"];

function renderCutout({ alert, has_cutouts }, kind) {
  const src = `api/cutout?${new URLSearchParams({ alert_id: alert.alertId, kind })}`;
  const image = has_cutouts
    ? createElement("img", { src, alt: `${kind} cutout of ${alert.alertId}` })
    : createElement("div", { class: "placeholder", title: "Waiting for the gateway" });
  return createElement("figure", {}, image, createElement("figcaption", {}, kind));
}

function renderAlert(view) {
  const { alertId, ra, dec, x, y, snr, band, isNegative } = view.alert;
  const position =
    ra === null ? `x ${x.toFixed(1)}, y ${y.toFixed(1)}` : `RA ${ra.toFixed(4)}°, Dec ${dec.toFixed(4)}°`;
  const details = [isNegative ? "▼ fainter" : "▲ brighter", `S/N ${snr.toFixed(1)}`, band && `${band} band`];
  return createElement(
    "article",
    {},
    createElement(
      "div",
      { class: "cutouts" },
      CUTOUT_KINDS.map((kind) => renderCutout(view, kind)),
    ),
    createElement("h3", { title: alertId }, alertId),
    createElement("p", {}, details.filter(Boolean).join(" · ")),
    createElement("small", {}, position),
  );
}

export function renderAlerts({ alerts }) {
  return alerts.length ? alerts.map(renderAlert) : createElement("p", { class: "empty" }, "No alerts yet.");
}
