// Polls the snapshot, renders each panel from it, and handles the buttons and the search form.

import { renderAlerts } from "./alerts.js";
import { sendRequest } from "./api.js";
import { renderImageChart } from "./charts.js";
import { findAlert, showAlert, showImage } from "./details.js";
import { createElement, updateContent } from "./dom.js";
import { formatTime } from "./format.js";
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
  problems: renderProblems,
  events: renderEvents,
  alerts: renderAlerts,
  "image-ids": ({ health }) =>
    health.images.map(({ summary }) => createElement("option", { value: summary.object_key[1] })),
};

let snapshot = null;
let faultError = null;
let focusedAlertId;

function showError(message, isStale) {
  const banner = document.getElementById("error");
  updateContent(banner, message);
  banner.hidden = !message;
  document.body.classList.toggle("stale", isStale);
}

async function pollSnapshot() {
  const reply = await sendRequest("GET", "api/snapshot");
  setTimeout(pollSnapshot, POLL_INTERVAL_MS);
  if (reply.error) {
    const age = snapshot ? ` It shows the state at ${formatTime(snapshot.health.time)} UTC.` : "";
    showError(`This page is not updating. ${reply.error}${age}`, true);
    return;
  }
  snapshot = { ...reply, alerts: keepFocusedAlert(reply.alerts) };
  for (const [id, render] of Object.entries(RENDERERS)) {
    const container = document.getElementById(id);
    updateContent(container, render(snapshot, container.clientWidth));
  }
  const subscriberError = snapshot.subscriber_error && `No alert stream: ${snapshot.subscriber_error}`;
  showError(faultError ?? subscriberError, false);
}

async function handleClick({ target }) {
  const { faultPath, affectedId, imageId = affectedId, alertId } = target.closest("button")?.dataset ?? {};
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
function keepFocusedAlert(alerts) {
  const isFocused = ({ alert }) => alert.alertId === focusedAlertId;
  const view = snapshot?.alerts.find(isFocused);
  return view && !alerts.some(isFocused) ? [...alerts.slice(0, -1), view] : alerts;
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
pollSnapshot();
