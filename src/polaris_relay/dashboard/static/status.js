// The health badge, the lists of problems and events, and the demo's script.

import { createElement, renderCommands } from "./dom.js";
import { formatDuration, formatTime } from "./format.js";

const EVENT_LABELS = { resolved: "Resolved: ", unknown: "Unknown, no longer visible: " };

export function renderHealth({ health: { state, problems } }) {
  const remainder = problems.length > 1 && `+${problems.length - 1} more`;
  return [
    createElement("span", { class: `badge ${state}` }, state),
    createElement("span", { class: "headline" }, renderCommands(problems[0]?.message) ?? "All sites and links up"),
    remainder && createElement("a", { href: "#problems" }, remainder),
  ];
}

export function renderProblems({ health: { problems } }) {
  if (!problems.length) return createElement("li", { class: "empty" }, "None.");
  return problems.map(({ kind, severity, message, action, image_ids }, index) =>
    createElement(
      "li",
      { class: severity, "data-kind": kind },
      createElement("p", {}, renderCommands(message)),
      image_ids.map((id) => createElement("button", { "data-affected-id": id }, id)),
      problems[index + 1]?.action !== action && createElement("small", {}, renderCommands(action)),
    ),
  );
}

export function renderEvents({ events }) {
  if (!events.length) return createElement("li", { class: "empty" }, "No state changes yet.");
  return events.map(({ time, text, kind }) =>
    createElement(
      "li",
      { class: kind },
      createElement("time", {}, formatTime(time)),
      createElement(
        "span",
        {},
        kind in EVENT_LABELS && createElement("b", {}, EVENT_LABELS[kind]),
        renderCommands(text),
      ),
    ),
  );
}

function describeStep({ state, remaining_s }) {
  if (state === "skipped") return "skipped: your action stands";
  if (state === "done") return "done";
  return remaining_s === null ? "scheduled" : `in ${formatDuration(Math.ceil(remaining_s))}`;
}

export function renderScript({ faults }) {
  if (!faults?.script.length) return null;
  const nextStep = faults.script.find(({ state }) => state === "scheduled");
  const renderStep = (step) =>
    createElement(
      "li",
      { class: step.state, "aria-current": step === nextStep && "step" },
      createElement("small", {}, describeStep(step)),
      step.description,
    );
  return [createElement("h2", {}, "Demo script"), createElement("ol", {}, faults.script.map(renderStep))];
}
