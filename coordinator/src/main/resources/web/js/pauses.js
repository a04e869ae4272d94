// The texts of a pause or a freeze, and the input for the end of a pause.

import { formatDateTime } from "./format.js";

const MINUTE_MS = 60000;
/** The differences between a zone's offsets that are in use. */
const OFFSET_CHANGES_MS = [30, 60, 120].map((minutes) => minutes * MINUTE_MS);

export const BROWSER_ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;

/** Returns a text such as " until Jan 11, 2027, 08:00:00", or an empty one if `pause` has no end. */
export function describePauseEnd({ until_ms, resumes_at_ms, freeze_window }) {
  if (until_ms === undefined) {
    return "";
  }
  if (resumes_at_ms === undefined) {
    return ` until at least ${formatDateTime(until_ms)}`;
  }
  return freeze_window || resumes_at_ms <= until_ms
    ? ` until ${formatDateTime(resumes_at_ms)}`
    : ` until ${formatDateTime(until_ms)}, and another pause or freeze lasts until ${formatDateTime(resumes_at_ms)}`;
}

export function describePause(pause) {
  const exception = pause.allow_urgent ? ", except for urgent changes," : "";
  return pause.freeze_window
    ? `Landing is frozen${exception}${describePauseEnd(pause)} by ${pause.reason}`
    : `${pause.actor} paused landing${exception} on ${formatDateTime(pause.paused_at_ms)}${describePauseEnd(pause)}: ${pause.reason}`;
}

/** Converts the value of a `datetime-local` input, and throws unless it occurs exactly once in the future. */
export function parseEndTimeMs(text) {
  const timeMs = new Date(text).getTime();
  const toLocalMs = (ms) => ms - new Date(ms).getTimezoneOffset() * MINUTE_MS;
  const localMs = Date.parse(`${text}Z`);
  if (toLocalMs(timeMs) !== localMs) {
    throw new Error(`this time does not exist in ${BROWSER_ZONE}, because the clocks skip it`);
  }
  // A repeated local time is parsed as its first occurrence.
  if (OFFSET_CHANGES_MS.some((changeMs) => toLocalMs(timeMs + changeMs) === localMs)) {
    throw new Error(`this time occurs twice in ${BROWSER_ZONE}; choose an earlier or a later one`);
  }
  if (timeMs <= Date.now()) {
    throw new Error("the end must be in the future");
  }
  return timeMs;
}
