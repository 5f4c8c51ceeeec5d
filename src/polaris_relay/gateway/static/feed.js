// The bounded state of one subscription, and the panel that shows it.

import { createElement, renderCommands } from "./dom.js";
import { formatCount, formatInteger } from "./format.js";

export const MAX_ALERT_COUNT = 100;
const MAX_NOTICE_COUNT = 3;
const MAX_WITHDRAWN_IMAGE_COUNT = 100000;

const getReadoutMs = ({ envelope }) => Date.parse(envelope.readout_time);

/** Why a batch lacks the alerts of some or all of its sky, or null. A withdrawal has its own notice. */
function describeGap({ detector_problems, empty_reason, withdrawn_image_id }) {
  if (empty_reason) return withdrawn_image_id ? null : empty_reason;
  const [first, ...others] = detector_problems.filter(({ status }) => status !== "ok");
  if (!first) return null;
  const remainder = others.length ? `, and ${formatCount(others.length, "other problem")}` : "";
  return `detector ${first.detector}: ${first.reason ?? first.status}${remainder}`;
}

export class Feed {
  totals = { batches: 0, alerts: 0, late: 0, incomplete: 0, withdrawals: 0 };
  /** { alert, envelope } of the latest readouts, the strongest of each batch first. */
  entries = [];
  withdrawals = [];
  lateBatches = [];
  incompleteBatches = [];
  /** By image ID. In a replay, a withdrawal can arrive before the batch that it retracts. */
  withdrawalReasons = new Map();

  addBatch({ alerts, ...envelope }) {
    this.totals.batches += 1;
    this.totals.alerts += envelope.alert_count;
    this.entries = [...alerts.map((alert) => ({ alert, envelope })), ...this.entries]
      .sort((first, second) => getReadoutMs(second) - getReadoutMs(first))
      .slice(0, MAX_ALERT_COUNT);
    if (describeGap(envelope)) {
      this.totals.incomplete += 1;
      this.incompleteBatches = [envelope, ...this.incompleteBatches].slice(0, MAX_NOTICE_COUNT);
    }
    if (envelope.withdrawn_image_id) {
      this.totals.withdrawals += 1;
      this.withdrawals = [envelope, ...this.withdrawals].slice(0, MAX_NOTICE_COUNT);
      for (const id of envelope.withdrawn_image_ids)
        this.withdrawalReasons.set(id, envelope.withdrawal_reason);
      for (const id of this.withdrawalReasons.keys()) {
        if (this.withdrawalReasons.size <= MAX_WITHDRAWN_IMAGE_COUNT) break;
        this.withdrawalReasons.delete(id);
      }
    }
    if (envelope.late) {
      this.totals.late += 1;
      this.lateBatches = [envelope, ...this.lateBatches].slice(0, MAX_NOTICE_COUNT);
    }
  }
}

export const formatReadout = (isoTime) => `${isoTime.slice(0, 19).replace("T", " ")} UTC`;

export const formatNumber = (value, digitCount) => value?.toFixed(digitCount) ?? "–";

export function formatPosition({ ra, dec, x, y }, digitCount) {
  if (ra === null) return `x ${formatNumber(x, 1)}, y ${formatNumber(y, 1)}`;
  return `${ra.toFixed(digitCount)}°, ${dec < 0 ? "" : "+"}${dec.toFixed(digitCount)}°`;
}

export const renderBadge = (className, text) => createElement("span", { class: `badge ${className}` }, text);

export function renderTotals({ totals }) {
  const labels = {
    alerts: "Alerts",
    batches: "Batches",
    late: "Late",
    incomplete: "Incomplete",
    withdrawals: "Withdrawals",
  };
  return Object.entries(labels).map(([name, label]) =>
    createElement(
      "div",
      {},
      createElement("dt", {}, label),
      createElement("dd", { "data-total": name }, formatInteger(totals[name])),
    ),
  );
}

export function renderNotices({ withdrawals, lateBatches, incompleteBatches, totals }) {
  const renderNotice = (className, label, text) =>
    createElement("li", {}, renderBadge(className, label), createElement("span", {}, text));
  const describeIds = (ids, totalCount) =>
    ids.join(", ") + (totalCount > ids.length ? ` and ${formatInteger(totalCount - ids.length)} more` : "");
  const lateIds = lateBatches.map(({ image_id }) => image_id);
  return [
    withdrawals.map(({ withdrawn_image_ids: ids, withdrawal_reason: reason }) =>
      renderNotice(
        "failed",
        "withdrawn",
        `${describeIds(ids.slice(0, MAX_NOTICE_COUNT), ids.length)}: ${reason}`,
      ),
    ),
    incompleteBatches.map((envelope) =>
      renderNotice("warning", "incomplete", renderCommands(`${envelope.image_id}: ${describeGap(envelope)}`)),
    ),
    totals.late > 0 && renderNotice("warning", "late", describeIds(lateIds, totals.late)),
  ];
}

/** The list is one tab stop: the selected alert, or else the first. */
export function renderAlerts(feed, entries, selectedEntry) {
  if (!entries.length) {
    const text = feed.totals.batches
      ? `No alert to show from ${formatCount(feed.totals.batches, "batch", "batches")}.`
      : "Waiting for the next image.";
    return createElement("p", { class: "empty" }, text);
  }
  const tabStop = entries.includes(selectedEntry) ? selectedEntry : entries[0];
  return entries.map((entry) => {
    const { alert, envelope } = entry;
    const isWithdrawn = feed.withdrawalReasons.has(envelope.image_id);
    const attributes = {
      "data-key": alert.alertId,
      class: isWithdrawn && "withdrawn",
      tabindex: entry === tabStop ? 0 : -1,
      "aria-current": entry === selectedEntry && "true",
    };
    const [direction, arrow] = alert.isNegative ? ["fainter", "▼"] : ["brighter", "▲"];
    return createElement(
      "button",
      attributes,
      createElement("span", { class: direction, role: "img", "aria-label": direction }, arrow),
      createElement(
        "span",
        { class: "identity" },
        createElement("b", {}, alert.alertId),
        isWithdrawn && renderBadge("failed", "withdrawn"),
        envelope.late && renderBadge("warning", "late"),
      ),
      createElement("span", {}, [alert.band, alert.magnitude?.toFixed(2)].filter(Boolean).join(" ")),
      createElement("small", {}, `${formatPosition(alert, 4)} · ${formatReadout(envelope.readout_time)}`),
      createElement("small", {}, `S/N ${formatNumber(alert.snr, 1)}`),
    );
  });
}
