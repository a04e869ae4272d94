// The browser session. All tabs share the stored token, but each sends only the one whose user it displays.

const STORAGE_KEY = "mergeq.token";

let token = localStorage.getItem(STORAGE_KEY);

export const getSessionToken = () => token;

/** Signs every tab in with `newToken`, or out if it is null. */
export function setSessionToken(newToken) {
  if (newToken) {
    localStorage.setItem(STORAGE_KEY, newToken);
  } else {
    localStorage.removeItem(STORAGE_KEY);
  }
  loadSessionToken();
}

function loadSessionToken() {
  const storedToken = localStorage.getItem(STORAGE_KEY);
  if (storedToken !== token) {
    token = storedToken;
    dispatchEvent(new Event("sessionchange"));
  }
}

addEventListener("storage", loadSessionToken);
// A page in the back-forward cache gets no storage events.
addEventListener("pageshow", loadSessionToken);
