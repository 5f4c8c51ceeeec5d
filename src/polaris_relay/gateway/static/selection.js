// The selected alert: its cutouts and its values.

import { convertError, sendRequest } from "./api.js";
import { createElement, renderCommands } from "./dom.js";
import { formatNumber, formatPosition, formatReadout, renderBadge } from "./feed.js";

const CUTOUT_KINDS = ["science", "reference", "difference"];

/** Returns { blobs } or { error }. An IMG element cannot send the token itself. */
export async function fetchCutouts(token, { alertId }) {
  const fetchCutout = async (kind) => {
    const path = `alerts/${encodeURIComponent(alertId)}/cutouts/${kind}`;
    return (await sendRequest(token, path, { format: "png" })).blob();
  };
  try {
    return { blobs: await Promise.all(CUTOUT_KINDS.map(fetchCutout)) };
  } catch (error) {
    return { error: convertError(error) };
  }
}

function listValues({ alert, envelope }) {
  const formatMeasurement = (value, error, digitCount, unit = "") =>
    value === null ? "–" : `${value.toFixed(digitCount)} ± ${formatNumber(error, digitCount)}${unit}`;
  return {
    Position: formatPosition(alert, 6),
    Change: `${alert.isNegative ? "fainter" : "brighter"}, S/N ${formatNumber(alert.snr, 1)}`,
    Magnitude: formatMeasurement(alert.magnitude, alert.magnitudeErr, 2),
    Flux:
      alert.calibratedFlux === null
        ? formatMeasurement(alert.psfFlux, alert.psfFluxErr, 1, " counts")
        : formatMeasurement(alert.calibratedFlux, alert.calibratedFluxErr, 0, " nJy"),
    Band: alert.band ?? "–",
    Reliability: formatNumber(alert.reliability, 2),
    Readout: formatReadout(envelope.readout_time),
    Instrument: envelope.instrument ?? "–",
    Flags: alert.flags?.join(", ") || "–",
  };
}

export function renderSelection(selection, feed) {
  if (!selection) {
    const hint = createElement(
      "p",
      { class: "empty" },
      "Select an alert to see its cutouts and light curve.",
    );
    return [createElement("h2", {}, "Cutouts"), hint];
  }
  const { entry, cutoutUrls, error } = selection;
  const reason = feed.withdrawalReasons.get(entry.envelope.image_id);
  const renderCutout = (kind, index) =>
    createElement(
      "figure",
      {},
      cutoutUrls
        ? createElement("img", { src: cutoutUrls[index], alt: `${kind} cutout` })
        : createElement("span", {}, error ? "unavailable" : "loading"),
      createElement("figcaption", {}, kind),
    );
  const renderValue = ([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value));
  return [
    createElement("h2", {}, entry.alert.alertId, entry.envelope.late && renderBadge("warning", "late")),
    createElement("p", { class: "error" }, reason !== undefined && `Withdrawn: ${reason}`),
    createElement("div", { class: "cutouts" }, CUTOUT_KINDS.map(renderCutout)),
    createElement("p", { class: "error", role: "alert" }, error && renderCommands(`No cutouts: ${error.message}`)),
    createElement("dl", {}, Object.entries(listValues(entry)).map(renderValue)),
  ];
}
