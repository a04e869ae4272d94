// The other coordinators. The page lists them in advance, to offer them when its own stops answering.

import { getJson } from "./api.js";
import { createExternalLink } from "./components.js";
import { createElement } from "./dom.js";

const REFRESH_INTERVAL_MS = 30000;

let otherUrls = [];
let nextRefreshAtMs = 0;

export async function refreshCoordinators() {
  if (performance.now() < nextRefreshAtMs) {
    return;
  }
  nextRefreshAtMs = performance.now() + REFRESH_INTERVAL_MS;
  try {
    const { coordinators } = await getJson("coordinators");
    otherUrls = coordinators.map(({ url }) => new URL(url)).filter((url) => url.origin !== location.origin);
  } catch {
    // The view's own request reports a failure.
    nextRefreshAtMs = 0;
  }
}

/** Returns links to the current view on the other coordinators, or false if none is known. */
export function createCoordinatorLinks() {
  const createLink = (url, index) => [index > 0 && ", ", createExternalLink(url.href + location.hash, url.host)];
  return (
    otherUrls.length > 0 &&
    createElement("p", {}, "Or open this page on ", otherUrls.map(createLink), ". You may have to sign in there.")
  );
}
