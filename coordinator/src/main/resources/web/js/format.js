// Text for numbers, times and identifiers.

export const formatCount = (count) => count.toLocaleString("en-US");
export const formatEnum = (value) => value.replaceAll("_", " ");
export const formatDateTime = (timeMs) =>
  new Date(timeMs).toLocaleString([], { dateStyle: "medium", timeStyle: "medium", hourCycle: "h23" });
export const formatDayTime = (timeMs) =>
  new Date(timeMs).toLocaleString([], {
    month: "numeric",
    day: "numeric",
    hour: "2-digit",
    minute: "2-digit",
    hourCycle: "h23",
  });
export const formatTime = (timeMs) => new Date(timeMs).toLocaleTimeString([], { hourCycle: "h23" });
export const formatChangePath = (id) => `changes/${encodeURIComponent(id)}`;
export const formatSentence = (text) => `${text.charAt(0).toUpperCase()}${text.slice(1)}.`;

function getCommonSuffixLength(left, right) {
  let length = 0;
  while (length < left.length && left.at(-1 - length) === right.at(-1 - length)) {
    length++;
  }
  return length;
}

/** Shortens `id` to its end or, if one of `otherIds` ends in the same way, to the part in which they differ. */
export function abbreviateId(id, otherIds, maxLength) {
  if (id.length <= maxLength) {
    return id;
  }
  const suffixLength = Math.max(0, ...otherIds.map((other) => getCommonSuffixLength(id, other)));
  if (suffixLength < maxLength - 1) {
    return `…${id.slice(1 - maxLength)}`;
  }
  const start = id.length - suffixLength - Math.floor(maxLength / 2);
  return start > 0 ? `…${id.slice(start, start + maxLength - 2)}…` : `${id.slice(0, maxLength - 1)}…`;
}

/** Formats a percentage from 1 to 99, because the outcome of a pending change is never certain. */
export const formatProbability = (probability) => `${Math.max(1, Math.min(99, Math.round(100 * probability)))}%`;

const UNITS = [
  ["d", 86400],
  ["h", 3600],
  ["m", 60],
  ["s", 1],
];

/** Formats a duration in its two largest units. A negative one is formatted as zero. */
export function formatDuration(durationMs) {
  if (durationMs < 10000) {
    return `${Math.max(0, Math.round(durationMs / 100) / 10)}s`;
  }
  const seconds = Math.round(durationMs / 1000);
  const [[unit, unitSeconds], minor] = UNITS.filter(([, size]) => size <= seconds);
  const minorCount = minor && Math.floor((seconds % unitSeconds) / minor[1]);
  return Math.floor(seconds / unitSeconds) + unit + (minorCount ? ` ${minorCount}${minor[0]}` : "");
}
