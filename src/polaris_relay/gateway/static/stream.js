// A web worker that reads the stream, so that parsing a large batch does not block the page.
//
// It receives one message, { token, query, maxAlertCount }, and posts { batch }, { heartbeat } and { failure }.
// The cursor advances only with a complete event, so a stream that is cut anywhere resumes exactly.

import { convertError, GatewayError, sendRequest } from "./api.js";

const SILENCE_TIMEOUT_MS = 15000;
const MIN_RETRY_DELAY_MS = 500;
const MAX_RETRY_DELAY_MS = 10000;

let cursor = "";
let retryDelayMs = MIN_RETRY_DELAY_MS;

/** Yields the fields of each complete event by name. A comment has the name "". */
async function* readEvents(body, handleProgress) {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let [partialLine, fields] = ["", new Map()];
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    handleProgress();
    const lines = chunk.value.split("\n");
    lines[0] = partialLine + lines[0];
    partialLine = lines.pop();
    for (const line of lines) {
      if (line) {
        const index = line.indexOf(": ");
        fields.set(line.slice(0, index), line.slice(index + 2));
      } else {
        yield fields;
        fields = new Map();
      }
    }
  }
}

function handleEvent(fields, maxAlertCount) {
  const [, commentName, commentBody] = fields.get("")?.match(/^(\w+) (.*)$/s) ?? [];
  if (commentName === "error") {
    const { status, error } = JSON.parse(commentBody);
    throw new GatewayError(status, error);
  }
  if (commentName === "heartbeat") postMessage({ heartbeat: JSON.parse(commentBody) });
  if (fields.has("data")) {
    const batch = JSON.parse(fields.get("data"));
    batch.alerts = batch.alerts.sort((first, second) => second.snr - first.snr).slice(0, maxAlertCount);
    postMessage({ batch });
    retryDelayMs = MIN_RETRY_DELAY_MS;
  }
  cursor = fields.get("id") ?? cursor;
}

/** Never returns: the end of a stream is a failure too. */
async function readStream({ token, query, maxAlertCount }) {
  const controller = new AbortController();
  let timer;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(), SILENCE_TIMEOUT_MS);
  };
  try {
    restartTimer();
    const options = { signal: controller.signal, headers: cursor ? { "Last-Event-ID": cursor } : {} };
    const { body } = await sendRequest(token, "batches/stream", query, options);
    for await (const fields of readEvents(body, restartTimer)) handleEvent(fields, maxAlertCount);
    throw new GatewayError(0, "The gateway has closed the stream.");
  } finally {
    clearTimeout(timer);
    controller.abort();
  }
}

onmessage = async ({ data }) => {
  for (;;) {
    const { status, message, isRetryable } = await readStream(data).catch(convertError);
    postMessage({ failure: { status, message, isRetryable } });
    if (!isRetryable) return;
    await new Promise((resolve) => setTimeout(resolve, retryDelayMs * (1 + Math.random())));
    retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
  }
};
