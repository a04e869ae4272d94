// Axes. Horizontal coordinates are percentages, so that a chart fits any width without scaling its text.

const STEPS_S = [0.1, 0.2, 0.5, 1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21600, 43200];
const DAY_S = 86400;
const MAX_INTERVAL_COUNT = 5;

export const formatFraction = (fraction) => `${100 * fraction}%`;

const listMultiples = (step, maximum) =>
  Array.from({ length: Math.max(1, Math.ceil(maximum / step)) + 1 }, (_, index) => index * step);

/** Returns at least two round durations, from 0 to at least `maxMs`. */
export function computeTicksMs(maxMs) {
  const minStepS = maxMs / 1000 / MAX_INTERVAL_COUNT;
  const stepMs = 1000 * (STEPS_S.find((stepS) => stepS >= minStepS) ?? Math.ceil(minStepS / DAY_S) * DAY_S);
  return listMultiples(stepMs, maxMs);
}

/** Returns at least two round integers, from 0 to at least `maxCount`. */
export function computeCountTicks(maxCount) {
  const minStep = Math.max(1, maxCount / MAX_INTERVAL_COUNT);
  const power = 10 ** Math.floor(Math.log10(minStep));
  return listMultiples(power * [1, 2, 5, 10].find((factor) => factor * power >= minStep), maxCount);
}
