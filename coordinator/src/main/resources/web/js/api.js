// Requests to the coordinator that served the page.

import { getSessionToken } from "./session.js";

const REQUEST_TIMEOUT_MS = 8000;
/** Any other text is not a token, and may not be a valid header value. The maximum length is that of Token.java. */
const TOKEN_SYNTAX = /^[!-~]{1,4096}$/;

/** A failed request. `code` is the API's error code, or "unreachable". */
export class ApiError extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }

  /** Whether the request may have taken effect. */
  get isIndeterminate() {
    return ["unreachable", "unavailable", "internal"].includes(this.code);
  }
}

/** Sends a GET request, or a POST request if there is a `body`. Without `token`, the request is anonymous. */
export async function sendRequest(path, { parameters, body, token = null } = {}) {
  if (token !== null && !TOKEN_SYNTAX.test(token)) {
    throw new ApiError({ code: "unauthenticated", message: "the token belongs to no user of this cluster" });
  }
  let response, responseBody;
  try {
    response = await fetch(`${path}?${new URLSearchParams(parameters)}`, {
      ...(body && { method: "POST", body: JSON.stringify(body) }),
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      // A sign-out must complete even if the tab is closed right after it.
      keepalive: path === "v1/sign-out",
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    responseBody = await response.json();
  } catch {
    throw new ApiError({ code: "unreachable", message: `the coordinator at ${location.host} is unreachable` });
  }
  if (!response.ok) {
    throw new ApiError(responseBody);
  }
  return responseBody;
}

export const getJson = (path, parameters) => sendRequest(`v1/${path}`, { parameters, token: getSessionToken() });

export const postJson = (path, body = {}, parameters = {}) =>
  sendRequest(`v1/${path}`, { parameters, body, token: getSessionToken() });

/** Applies a control, unless its setting has changed since `queue`, the summary that the user saw, was read. */
export const postControl = (path, queue, body, parameters = {}) =>
  postJson(path, body, { control_version: queue.control_version, ...parameters });
