// Polls the snapshot, renders each panel from it, and handles the fault buttons.

import { renderAlerts } from "./alerts.js";
import { renderBacklogChart, renderImageChart } from "./charts.js";
import { updateContent } from "./dom.js";
import { formatTime } from "./format.js";
import { renderChanges, renderHealth, renderSummary } from "./summary.js";
import { renderTopology } from "./topology.js";

const POLL_INTERVAL_MS = 500;
const REQUEST_TIMEOUT_MS = 5000;
const RENDERERS = {
  clock: (snapshot) => `${formatTime(snapshot.time)} UTC`,
  health: renderHealth,
  summary: renderSummary,
  topology: renderTopology,
  images: renderImageChart,
  backlog: renderBacklogChart,
  changes: renderChanges,
  alerts: renderAlerts,
};

let faultError = null;

async function sendRequest(method, path) {
  const response = await fetch(path, { method, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response;
}

function showError(message, isStale) {
  const banner = document.getElementById("error");
  updateContent(banner, message);
  banner.hidden = !message;
  document.body.classList.toggle("stale", isStale);
}

async function pollSnapshot() {
  try {
    const snapshot = await (await sendRequest("GET", "api/snapshot")).json();
    for (const [id, render] of Object.entries(RENDERERS)) {
      updateContent(document.getElementById(id), render(snapshot));
    }
    const subscriberError = snapshot.subscriber_error && `No alert stream: ${snapshot.subscriber_error}`;
    showError(faultError ?? subscriberError, false);
  } catch (error) {
    showError(`This page is not updating: ${error.message}`, true);
  }
  setTimeout(pollSnapshot, POLL_INTERVAL_MS);
}

async function handleClick({ target }) {
  if (!target.dataset.faultPath) return;
  try {
    await sendRequest("PUT", target.dataset.faultPath);
    faultError = null;
  } catch (error) {
    faultError = `${target.ariaLabel} failed: ${error.message}`;
  }
}

// The cookie now holds the token, so it can leave the address bar and the history.
history.replaceState(null, "", location.pathname);
document.addEventListener("click", handleClick);
pollSnapshot();
