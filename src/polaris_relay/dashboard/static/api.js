// Requests to the dashboard's server.

const REQUEST_TIMEOUT_MS = 15000;

/** Returns the JSON reply, or `{ error }` with a sentence for the operator. It never throws. */
export async function sendRequest(method, path) {
  try {
    const response = await fetch(path, { method, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (response.ok) return await response.json();
    if (response.status === 401) {
      return { error: "The dashboard server has restarted. Open the URL that it printed." };
    }
    return { error: `The dashboard server answered with status ${response.status}.` };
  } catch {
    return { error: "The dashboard server does not answer." };
  }
}
