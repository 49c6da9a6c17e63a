const REQUEST_TIMEOUT_MS = 8000;

/** Returns the body of a successful response. An error has the response's `statusCode`, if there is one. */
export async function fetchJson(path, { timeoutMs = REQUEST_TIMEOUT_MS, ...options } = {}) {
  // A relative URL would inherit any credentials in the page's URL, which fetch() refuses.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { ...options, signal: AbortSignal.timeout(timeoutMs) }).catch(() => {
    throw new Error(`${location.host} does not answer`);
  });
  const body = await response.json();
  if (!response.ok) {
    throw Object.assign(new Error(body.error), { statusCode: response.status });
  }
  return body;
}
