// Text for numbers, times and identifiers.

export const formatCount = (count) => count.toLocaleString("en-US");
export const formatEnum = (value) => value.replaceAll("_", " ");
export const formatDateTime = (timeMs) =>
  new Date(timeMs).toLocaleString([], { dateStyle: "medium", timeStyle: "medium", hourCycle: "h23" });
export const formatTime = (timeMs) => new Date(timeMs).toLocaleTimeString([], { hourCycle: "h23" });
export const formatChangePath = (id) => `changes/${encodeURIComponent(id)}`;

/** Shortens `text` from its start, because the ids of related changes differ at their end. */
export const truncateText = (text, maxLength) => (text.length > maxLength ? `…${text.slice(1 - maxLength)}` : text);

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
