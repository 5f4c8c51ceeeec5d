// Requests to the gateway that served the page. The token travels only in the Authorization header.

const REQUEST_TIMEOUT_MS = 60000;

export class GatewayError extends Error {
  /** `status` is 0 if no response arrived. */
  constructor(status, message) {
    super(message);
    this.status = status;
  }

  get isRetryable() {
    return this.status === 0 || this.status === 429 || this.status >= 500;
  }
}

export const convertError = (error) =>
  error instanceof GatewayError ? error : new GatewayError(0, "The gateway does not answer.");

/** Returns a successful response, and throws a GatewayError for any other. `path` is relative to /v1/. */
export async function sendRequest(token, path, query, { signal, headers } = {}) {
  const response = await fetch(new URL(`../v1/${path}?${new URLSearchParams(query)}`, import.meta.url), {
    headers: { Authorization: `Bearer ${token}`, ...headers },
    signal: signal ?? AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    cache: "no-store",
  });
  if (response.ok) return response;
  const body = await response.json().catch(() => ({}));
  throw new GatewayError(
    response.status,
    body.error ?? `The gateway answered with status ${response.status}.`,
  );
}
