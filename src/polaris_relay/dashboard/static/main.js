// Polls the snapshot, renders each panel from it, and handles the buttons and the search form.

import { renderAlerts } from "./alerts.js";
import { sendRequest } from "./api.js";
import { renderImageChart, renderMissedImages } from "./charts.js";
import { findAlert, markWithdrawnAlert, showAlert, showImage } from "./details.js";
import { createElement, updateContent } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./format.js";
import { renderEvents, renderHealth, renderProblems, renderScript } from "./status.js";
import { renderSummary } from "./summary.js";
import { renderTopology } from "./topology.js";

const POLL_INTERVAL_MS = 500;
const FAULT_ERROR_DURATION_MS = 5000;
const RENDERERS = {
  clock: ({ health }) => `${formatTime(health.time)} UTC`,
  health: renderHealth,
  summary: renderSummary,
  script: renderScript,
  topology: renderTopology,
  images: renderImageChart,
  "missed-count": ({ missed_count }) => `${formatCount(missed_count, "image")} of the last 24 h not on time`,
  "missed-images": renderMissedImages,
  problems: renderProblems,
  events: renderEvents,
  alerts: renderAlerts,
  "image-ids": ({ health }) =>
    health.images.map(({ summary }) => createElement("option", { value: summary.object_key[1] })),
};

let snapshot = null;
/** When `snapshot` was requested, on the clock of `Date.now`, which runs during sleep. */
let snapshotTime = null;
let faultError = null;
let focusedAlertId;

function showError(message, isStale) {
  const banner = document.getElementById("error");
  updateContent(banner, message);
  banner.hidden = !message;
  document.body.classList.toggle("stale", isStale);
}

/** It also runs while a request is open, because a slow server or network makes the data older too. */
function showAge() {
  if (!snapshot) return;
  const elapsedSeconds = (Date.now() - snapshotTime) / 1000;
  const imageAgeSeconds = snapshot.image_age_s + elapsedSeconds;
  const subject =
    snapshot.age_s + elapsedSeconds > snapshot.max_age_s
      ? "This page is not live: its"
      : "The chart, the latency and the 24-hour figures are not live: their";
  const banner = document.getElementById("age");
  banner.hidden = imageAgeSeconds <= snapshot.max_age_s;
  updateContent(banner, !banner.hidden && `${subject} data is ${formatDuration(imageAgeSeconds)} old.`);
}

async function pollSnapshot() {
  const requestTime = Date.now();
  const reply = await sendRequest("GET", "api/snapshot");
  setTimeout(pollSnapshot, POLL_INTERVAL_MS);
  if (reply.error) {
    const age = snapshot ? ` It shows the state at ${formatTime(snapshot.health.time)} UTC.` : "";
    showError(`This page is not updating. ${reply.error}${age}`, true);
    return;
  }
  snapshot = { ...reply, alerts: keepFocusedAlert(reply) };
  snapshotTime = requestTime;
  showAge();
  markWithdrawnAlert(reply.withdrawn_image_ids);
  document.getElementById("missed").hidden = !reply.missed_count;
  for (const [id, render] of Object.entries(RENDERERS)) {
    const container = document.getElementById(id);
    updateContent(container, render(snapshot, container.clientWidth));
  }
  const subscriberError = snapshot.subscriber_error && `No alert stream: ${snapshot.subscriber_error}`;
  showError(faultError ?? subscriberError, false);
}

async function handleClick({ target }) {
  const dataset = target.closest("button")?.dataset ?? {};
  const { faultPath, affectedId, missedId, imageId = affectedId ?? missedId, alertId } = dataset;
  if (!target.closest("dialog, [data-alert-id]")) focusedAlertId = undefined;
  if (imageId) showImage(imageId);
  else if (alertId) showAlert(snapshot.alerts.find(({ alert }) => alert.alertId === alertId));
  else if (faultPath) {
    faultError = (await sendRequest("PUT", faultPath)).error ?? null;
    if (faultError) setTimeout(() => (faultError = null), FAULT_ERROR_DURATION_MS);
  }
}

function handleSearch(event) {
  event.preventDefault();
  // An alert ID is IMAGE_ID:DETECTOR:INDEX, and an image ID has no colon.
  const id = new FormData(event.target).get("id").trim();
  if (id.includes(":")) findAlert(id);
  else showImage(id);
}

/** The dialog returns the focus to the button that opened it, so that button counts as focused. */
function handleFocus({ target }) {
  if (!target.closest("dialog")) focusedAlertId = target.dataset.alertId;
}

/** Returns `alerts`, in which the focused alert takes the last position if newer ones have displaced it. */
function keepFocusedAlert({ alerts, withdrawn_image_ids }) {
  const isFocused = ({ alert }) => alert.alertId === focusedAlertId;
  const view = snapshot?.alerts.find(isFocused);
  const isValid = view && !withdrawn_image_ids.includes(view.image_id);
  return isValid && !alerts.some(isFocused) ? [...alerts.slice(0, -1), view] : alerts;
}

// The cookie now holds the token, so it can leave the address bar and the history.
history.replaceState(null, "", location.pathname);
document.addEventListener("click", handleClick);
document.addEventListener("focusin", handleFocus);
// The next render replaces an image that has lost its source, which requests the file again.
document.addEventListener(
  "error",
  ({ target }) => target.matches?.("#alerts img") && target.removeAttribute("src"),
  true,
);
document.getElementById("search").addEventListener("submit", handleSearch);
setInterval(showAge, POLL_INTERVAL_MS);
pollSnapshot();
