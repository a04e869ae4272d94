// Requests to the coordinator that served the page, and the user's token.

const TOKEN_KEY = "mergeq.token";
const REQUEST_TIMEOUT_MS = 8000;

export const getToken = () => localStorage.getItem(TOKEN_KEY);
export const storeToken = (token) => localStorage.setItem(TOKEN_KEY, token);
export const removeToken = () => localStorage.removeItem(TOKEN_KEY);

/** A failed request. `code` is the API's error code, or "unreachable". */
export class ApiError extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

async function sendRequest(path, parameters, options) {
  let response, body;
  try {
    response = await fetch(`v1/${path}?${new URLSearchParams(parameters)}`, {
      ...options,
      headers: { Authorization: `Bearer ${encodeURI(getToken())}` },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    body = await response.json();
  } catch {
    throw new ApiError({ code: "unreachable", message: `The coordinator at ${location.host} is unreachable` });
  }
  if (!response.ok) {
    throw new ApiError(body);
  }
  return body;
}

export const getJson = (path, parameters = {}) => sendRequest(path, parameters, {});

export const postJson = (path, body = {}, parameters = {}) =>
  sendRequest(path, parameters, { method: "POST", body: JSON.stringify(body) });

/** Applies a control with the current control_version, so that a delayed request cannot undo a later one. */
export async function postControl(path, body) {
  const { control_version } = await getJson("queue");
  return postJson(path, body, { control_version });
}
