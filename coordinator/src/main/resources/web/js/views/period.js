// The period of the statistics. It is in the URL, and its days are those of the browser's time zone.

import { createGroup } from "../components.js";
import { createElement } from "../dom.js";
import { formatRoute, getRouteParameters, getSelectedQueue } from "../routes.js";

const HOUR_MS = 3600000;
const DEFAULT_PERIOD = "24h";

/** Returns the start of the day that is `dayOffset` days after `date`. A day may have 23 or 25 hours. */
const getDayStartMs = (date, dayOffset = 0) =>
  new Date(date.getFullYear(), date.getMonth(), date.getDate() + dayOffset).getTime();

const createRecentPeriod = (label, hours) => ({ label, getTimesMs: () => [Date.now() - hours * HOUR_MS, Date.now()] });

/** Returns the day in the parameter `name`, or today if that is not a date since 1971. */
function readDay(name) {
  const date = new Date(`${getRouteParameters().get(name)}T00:00`);
  return date.getFullYear() > 1970 ? date : new Date();
}

const readDays = () => [readDay("from"), readDay("to")].sort((first, second) => first - second);

const PERIODS = new Map([
  ["1h", createRecentPeriod("Last hour", 1)],
  ["24h", createRecentPeriod("Last 24 hours", 24)],
  ["yesterday", { label: "Yesterday", getTimesMs: () => [getDayStartMs(new Date(), -1), getDayStartMs(new Date())] }],
  ["7d", createRecentPeriod("Last 7 days", 7 * 24)],
  ["30d", createRecentPeriod("Last 30 days", 30 * 24)],
  ["days", { label: "Choose days", getTimesMs: () => readDays().map((day, index) => getDayStartMs(day, index)) }],
]);

function getSelectedPeriod() {
  const name = getRouteParameters().get("period");
  return PERIODS.has(name) ? name : DEFAULT_PERIOD;
}

export function getSelectedRange() {
  const [sinceMs, untilMs] = PERIODS.get(getSelectedPeriod()).getTimesMs();
  return { since_ms: sinceMs, until_ms: untilMs };
}

function formatIsoDay(date) {
  return new Date(date - date.getTimezoneOffset() * 60000).toISOString().slice(0, 10);
}

export function createPeriodSelector() {
  const selected = getSelectedPeriod();
  const openPeriod = (parameters) => (location.hash = formatRoute("#/statistics", getSelectedQueue(), parameters));
  const select = createElement(
    "select",
    { id: "period", "aria-label": "Period", onchange: () => openPeriod([["period", select.value]]) },
    [...PERIODS].map(([value, { label }]) => createElement("option", { value, selected: value === selected }, label)),
  );
  const createDayInput = (name, label, day) =>
    createElement("input", { type: "date", name, "aria-label": label, required: true, value: formatIsoDay(day) });
  const openDays = (event) => {
    event.preventDefault();
    openPeriod([["period", "days"], ...new FormData(event.target)]);
  };
  const [firstDay, lastDay] = readDays();
  const days = createGroup(
    "toolbar",
    createDayInput("from", "First day", firstDay),
    createDayInput("to", "Last day", lastDay),
    createElement("button", {}, "Show"),
  );
  return [select, selected === "days" && createElement("form", { onsubmit: openDays }, days)];
}
