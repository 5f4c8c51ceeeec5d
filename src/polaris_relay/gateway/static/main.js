// The page's state and event handlers. See journal/decisions/scientist-page.md.

import { convertError, GatewayError, sendRequest } from "./api.js";
import { createElement, renderCommands, updateContent } from "./dom.js";
import { Feed, MAX_ALERT_COUNT, renderAlerts, renderBadge, renderNotices, renderTotals } from "./feed.js";
import { formatCount } from "./format.js";
import { renderLightCurve } from "./light_curve.js";
import { fetchCutouts, renderSelection } from "./selection.js";

const RENDER_INTERVAL_MS = 250;
const CURVE_INTERVAL_MS = 15000;
const HOUR_MS = 3600000;
const HAS_PUBLIC_CERTIFICATE = document.documentElement.dataset.authority === "public";

const UNLOADED_WORKER_FAILURE = { message: "The gateway does not answer. Apply the filter again." };

const getElement = (id) => document.getElementById(id);
const alertList = getElement("alerts");

let token = "";
let streamWorker = null;
/** The stream of a new filter. It replaces `streamWorker` once the gateway has accepted it. */
let pendingWorker = null;
let feed = new Feed();
/** The class and label of the badge, and a detail. Null without a token. */
let connection = null;
/** While the list is paused, these differ from `feed.entries` and `feed.totals.alerts`. */
let [shownEntries, shownAlertCount] = [[], 0];
let [isPaused, isPointerInList] = [false, false];
let selection = null;
/** The latest request for a light curve. It gets `points` and `warning` from each response. */
let curve = null;
let [renderTimer, curveTimer] = [null, null];

function renderPage() {
  clearTimeout(renderTimer);
  renderTimer = null;
  // A row must not move while the user aims at it.
  const isInUse = shownEntries.length > 0 && (isPointerInList || alertList.querySelector(":focus-visible"));
  if (!isPaused && !isInUse) [shownEntries, shownAlertCount] = [feed.entries, feed.totals.alerts];
  const newCount = feed.totals.alerts - shownAlertCount;
  const contents = {
    connection: connection && [renderBadge(...connection), createElement("small", {}, connection[2])],
    pause: isPaused ? "Resume" : "Pause",
    "pause-note":
      newCount > 0 && `Paused${isPaused ? "" : " while in use"}: ${formatCount(newCount, "new alert")}`,
    totals: renderTotals(feed),
    notices: renderNotices(feed),
    alerts: renderAlerts(feed, shownEntries, selection?.entry),
    "feed-note":
      shownAlertCount > shownEntries.length &&
      `The latest ${MAX_ALERT_COUNT} alerts, the strongest of each batch first. The command delivers all of them.`,
    selection: renderSelection(selection, feed),
  };
  for (const [id, content] of Object.entries(contents)) updateContent(getElement(id), content);
}

function scheduleRender() {
  renderTimer ??= setTimeout(renderPage, RENDER_INTERVAL_MS);
}

function renderCurve() {
  const container = getElement("curve");
  const placeholder = curve && createElement("p", { class: "empty" }, "Searching the exposures…");
  updateContent(container, curve?.points ? renderLightCurve(curve, container.clientWidth) : placeholder);
}

function setFieldError(name, message) {
  updateContent(getElement(`${name}-error`), message && renderCommands(message));
  for (const field of document.querySelectorAll(`[aria-describedby="${name}-error"]`)) {
    field.setAttribute("aria-invalid", Boolean(message));
  }
}

/** For a POSIX shell. */
const quoteArgument = (text) => (/^[\w@%+:,./-]+$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`);

function showCommand({ filter, start }) {
  const options = {
    url: new URL(".", location).href.slice(0, -1),
    "token-file": "polaris.token",
    "ca-certificate": !HAS_PUBLIC_CERTIFICATE && "ca.pem",
    start: start !== "latest" && start,
    filter,
  };
  const renderOption = ([name, value]) =>
    value ? [" ", createElement("span", { class: "nowrap" }, `--${name}`), ` ${quoteArgument(value)}`] : [];
  updateContent(getElement("command"), ["polaris subscribe", Object.entries(options).map(renderOption)]);
  getElement("command-note").textContent =
    `Save your token as polaris.token.${HAS_PUBLIC_CERTIFICATE ? "" : " The survey's operator provides ca.pem."}`;
  getElement("copy").textContent = "Copy";
}

function stopWorker(worker) {
  if (worker) worker.onmessage = worker.onerror = null;
  worker?.terminate();
}

function replaceStream(worker) {
  stopWorker(streamWorker);
  [streamWorker, pendingWorker] = [worker, null];
  [feed, shownEntries, shownAlertCount, isPaused] = [new Feed(), [], 0, false];
  setSelection(null);
}

/** Also removes everything that the previous user has typed or seen. */
function setToken(value, message = "") {
  stopWorker(pendingWorker);
  replaceStream(null);
  [token, connection, curve] = [value, null, null];
  for (const form of document.forms) form.reset();
  for (const name of ["filter", "position"]) setFieldError(name, "");
  updateContent(getElement("command"), null);
  getElement("sign-in").hidden = Boolean(token);
  document.querySelector("main").hidden = getElement("sign-out").hidden = !token;
  setFieldError("token", message);
  getElement(token ? "filter" : "token").focus();
  renderCurve();
  renderPage();
}

function showFilterError(message) {
  const field = getElement("filter");
  setFieldError("filter", message);
  const position = message.match(/^invalid filter at position (\d+)/)?.[1];
  if (!position) return;
  const offset = [...field.value].slice(0, position - 1).join("").length; // The gateway counts code points.
  field.focus();
  field.setSelectionRange(offset, offset + field.value.slice(offset).match(/^[\w.]+|^.?/u)[0].length);
}

function handleStreamMessage({ data: { batch, heartbeat, failure } }) {
  if (batch) {
    feed.addBatch(batch);
    if (batch.withdrawn_image_id && curve?.points) scheduleCurveUpdate(RENDER_INTERVAL_MS);
  } else if (heartbeat?.is_current) {
    const { gateway, pending_count: count } = heartbeat;
    const backlog = count > 1 ? `, ${formatCount(count, "batch", "batches")} to come` : "";
    connection = ["healthy", "Live", gateway + backlog];
  } else if (heartbeat) connection = ["warning", "Behind", `${heartbeat.gateway} may lack new batches.`];
  else if (failure.isRetryable) connection = ["warning", "Reconnecting", failure.message];
  else if (failure.status === 401) setToken("", failure.message);
  else {
    connection = ["failed", "Stopped"];
    showFilterError(failure.message);
  }
  scheduleRender();
}

/** A running stream continues if the new one fails, because a later start would skip batches. */
function startStream() {
  const [filter, choice] = [getElement("filter").value, getElement("start").value];
  const start = Number(choice)
    ? `${new Date(Date.now() - choice * HOUR_MS).toISOString().slice(0, 19)}Z`
    : choice;
  const query = filter.trim() ? { start, filter } : { start };
  stopWorker(pendingWorker);
  const worker = (pendingWorker = new Worker(new URL("stream.js", import.meta.url), { type: "module" }));
  worker.onmessage = (event) => {
    const { failure } = event.data;
    if (failure && failure.status !== 401 && streamWorker) {
      stopWorker(worker);
      showFilterError(`${failure.message.replace(/\.$/, "")}. The previous filter still applies.`);
      return;
    }
    replaceStream(worker);
    showCommand(query);
    worker.onmessage = handleStreamMessage;
    handleStreamMessage(event);
    renderPage();
  };
  worker.onerror = () => worker.onmessage({ data: { failure: UNLOADED_WORKER_FAILURE } });
  worker.postMessage({ token, query, maxAlertCount: MAX_ALERT_COUNT });
  connection ??= ["pending", "Connecting"];
  setFieldError("filter", "");
  renderPage();
}

function setSelection(value) {
  selection?.cutoutUrls?.forEach(URL.revokeObjectURL);
  selection = value;
}

async function selectAlert(entry) {
  const request = { entry };
  setSelection(request);
  renderPage();
  getElement("selection").scrollIntoView({ block: "nearest" });
  for (const name of ["ra", "dec"]) getElement(name).value = entry.alert[name]?.toFixed(6) ?? "";
  if (entry.alert.ra !== null) loadLightCurve();
  else {
    curve = null;
    renderCurve();
  }
  const { blobs, error } = await fetchCutouts(token, entry.alert);
  if (selection !== request) return;
  Object.assign(request, { cutoutUrls: blobs?.map(URL.createObjectURL), error });
  renderPage();
}

function loadLightCurve() {
  curve = { position: { ra: getElement("ra").value.trim(), dec: getElement("dec").value.trim() } };
  setFieldError("position", "");
  renderCurve();
  updateLightCurve();
}

/** The stream cannot tell when a light curve changes: it has another selection, and a later start. */
function scheduleCurveUpdate(delayMs) {
  clearTimeout(curveTimer);
  curveTimer = setTimeout(() => curve && !document.hidden && updateLightCurve(), delayMs);
}

async function updateLightCurve() {
  const request = (curve = { ...curve });
  clearTimeout(curveTimer);
  try {
    const response = await sendRequest(token, "lightcurve", { ...request.position, allow_partial: true });
    Object.assign(request, {
      points: await response.json(),
      warning: response.headers.get("Polaris-Warning"),
    });
  } catch (error) {
    const { message } = convertError(error);
    if (request.points) request.warning = `This light curve may be outdated: ${message}`;
    else if (curve === request) {
      curve = null;
      setFieldError("position", message);
    }
  }
  if (curve === request) scheduleCurveUpdate(CURVE_INTERVAL_MS);
  renderCurve();
}

async function signIn() {
  const value = getElement("token").value.trim();
  try {
    if (!/^[!-~]+$/.test(value))
      throw new GatewayError(401, "A token has only ASCII characters, and no spaces.");
    await sendRequest(value, "status", {});
  } catch (error) {
    setFieldError("token", convertError(error).message);
    return;
  }
  setToken(value);
  startStream();
}

const SUBMIT_HANDLERS = { "sign-in": signIn, "filter-form": startStream, "position-form": loadLightCurve };
document.addEventListener("submit", (event) => {
  event.preventDefault();
  SUBMIT_HANDLERS[event.target.id]();
});
getElement("sign-out").onclick = () => setToken("");
getElement("filter").onkeydown = (event) => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  startStream();
};
getElement("examples").onclick = ({ target }) => {
  if (!target.value) return;
  getElement("filter").value = target.value;
  startStream();
};
getElement("copy").onclick = async ({ target }) => {
  getSelection().selectAllChildren(getElement("command"));
  await navigator.clipboard.writeText(getElement("command").textContent);
  target.textContent = "Copied";
};
getElement("pause").onclick = () => {
  isPaused = !isPaused;
  renderPage();
};
alertList.onclick = ({ target }) => {
  const entry = shownEntries.find(({ alert }) => alert.alertId === target.closest("button")?.dataset.key);
  if (entry) selectAlert(entry);
};
alertList.onkeydown = (event) => {
  const { previousElementSibling: ArrowUp, nextElementSibling: ArrowDown } = event.target;
  const row = { ArrowUp, ArrowDown, Home: alertList.firstChild, End: alertList.lastChild }[event.key];
  if (!row) return;
  event.preventDefault();
  row.focus();
};
alertList.onpointerenter = alertList.onpointerleave = ({ type }) => {
  isPointerInList = type === "pointerenter";
  scheduleRender();
};
for (const type of ["focusin", "focusout"]) alertList.addEventListener(type, scheduleRender);
addEventListener("resize", renderCurve);
document.addEventListener("visibilitychange", () => scheduleCurveUpdate(0));
