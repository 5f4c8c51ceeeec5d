// The dialog with the details of one image, as `polaris status IMAGE_ID` gives them, or of one alert.

import { renderCutouts } from "./alerts.js";
import { sendRequest } from "./api.js";
import { createElement, renderCommands, updateContent } from "./dom.js";
import { formatBytes, getCopyState } from "./format.js";

const REFRESH_INTERVAL_MS = 1000;
const SIGNIFICANT_DIGITS = 11;

const dialog = document.querySelector("dialog");
const content = document.getElementById("details");
let subjectCount = 0;
let shownAlert = null;

/** Returns a function that tells whether the dialog still shows this subject. */
function openDialog(title, initialContent) {
  updateContent(document.getElementById("dialog-title"), title);
  shownAlert = null;
  content.replaceChildren();
  updateContent(content, initialContent);
  if (!dialog.open) dialog.showModal();
  content.focus();
  const subjectIndex = ++subjectCount;
  return () => dialog.open && subjectIndex === subjectCount;
}

function formatValue(value) {
  if (typeof value === "boolean") return value ? "yes" : "no";
  if (typeof value === "number") return String(Number(value.toPrecision(SIGNIFICANT_DIGITS)));
  return Array.isArray(value) ? value.join(", ") : value;
}

function renderProperties(properties) {
  const renderProperty = ([name, value]) =>
    formatValue(value) && [createElement("dt", {}, name), createElement("dd", {}, formatValue(value))];
  return createElement("dl", {}, Object.entries(properties).map(renderProperty));
}

function renderTable(caption, headers, rows) {
  const renderRow = (tag, cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell) => createElement(tag, {}, cell ?? "–")),
    );
  return (
    rows.length > 0 &&
    createElement(
      "table",
      {},
      createElement("caption", {}, caption),
      createElement("thead", {}, renderRow("th", headers)),
      createElement(
        "tbody",
        {},
        rows.map((cells) => renderRow("td", cells)),
      ),
    )
  );
}

const formatSeconds = (seconds) => (seconds === null ? null : `${seconds.toFixed(3)} s`);

function renderImage(details) {
  const { summary, waiting_reasons, unreachable_sites } = details;
  const state = details.alert_state.replace("_", " ");
  const properties = {
    alerts: details.properties.withdrawn_by ? `withdrawn (was ${state})` : state,
    batch: details.batch_description,
    ...details.properties,
    total_bytes: formatBytes(details.properties.total_bytes),
  };
  const renderState = (state) =>
    createElement("span", { class: "nowrap" }, createElement("i", { class: `swatch ${state}` }), state);
  const copies = Object.keys(summary.copies).map((site) => [
    site,
    renderState(getCopyState(summary, site)),
    site in unreachable_sites ? "no ledger of the site answers" : renderCommands(waiting_reasons[site]),
  ]);
  const problems = details.detector_problems.map(({ detector, extension, status, reason }) => [
    extension ? `${detector} [${extension}]` : detector,
    status,
    renderCommands(reason),
  ]);
  const stages = details.stages.map(({ age_s, site, stage, duration_s }) => [
    formatSeconds(age_s),
    site,
    stage,
    formatSeconds(duration_s),
  ]);
  return [
    renderProperties(properties),
    renderTable("Copies", ["Site", "Copy", "Waiting"], copies),
    renderTable("Detector problems", ["Detector", "Status", "Reason"], problems),
    renderTable("Stages", ["After readout", "Site", "Stage", "Duration"], stages),
  ];
}

/** Shows the reply for `id` from `path`, and requests it again until `isFinal` accepts one. */
async function showReplies(title, path, id, render, isFinal = () => false) {
  const isShown = openDialog(title, createElement("p", { class: "empty" }, "Searching…"));
  while (isShown()) {
    const reply = await sendRequest("GET", `${path}?${new URLSearchParams({ id })}`);
    const error = reply.error && createElement("p", {}, renderCommands(reply.error));
    if (isShown()) updateContent(content, error || render(reply));
    if (isFinal(reply)) return;
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}

function renderAlert(view) {
  shownAlert = view;
  return [
    view.is_withdrawn && createElement("p", { class: "badge critical" }, "This alert is withdrawn"),
    createElement("div", { class: "cutouts" }, renderCutouts(view)),
    createElement("button", { "data-image-id": view.image_id }, `Show image ${view.image_id}`),
    renderProperties({ readoutTime: view.readout_time, ...view.alert }),
  ];
}

export const showImage = (imageId) => showReplies(`Image ${imageId}`, "api/image", imageId, renderImage);

export function showAlert(view) {
  openDialog(`Alert ${view.alert.alertId}`, null);
  updateContent(content, renderAlert(view));
}

/** Marks the alert in the dialog if its image is one of `imageIds`. */
export function markWithdrawnAlert(imageIds) {
  if (dialog.open && shownAlert && imageIds.includes(shownAlert.image_id)) {
    updateContent(content, renderAlert({ ...shownAlert, is_withdrawn: true }));
  }
}

export function findAlert(alertId) {
  const isFinal = (reply) => reply.error || reply.has_cutouts;
  return showReplies(`Alert ${alertId}`, "api/alert", alertId, renderAlert, isFinal);
}
