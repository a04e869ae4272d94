// Latency and build minutes against the budget.

import { createGroup, createLegend, createNote } from "../components.js";
import { formatCount, formatDuration } from "../format.js";
import { computeCountTicks, computeTicksMs } from "./axis.js";
import { createLineChart } from "./lines.js";

const MARGIN = 0.08;
const COMPACT_NUMBERS = new Intl.NumberFormat("en-US", { notation: "compact" });

/** `replays` have figures, and are in ascending order of budget. The budget's axis is logarithmic. */
export function createWhatIfCharts(recorded, replays) {
  const results = [recorded, ...replays];
  const budgets = [...new Set(results.map(({ budget }) => budget))];
  const minBudget = Math.min(...budgets);
  const span = Math.log(Math.max(...budgets) / minBudget);
  const getX = (budget) => (span === 0 ? 0.5 : MARGIN + ((1 - 2 * MARGIN) * Math.log(budget / minBudget)) / span);
  const labels = budgets.map((budget) => ({ x: getX(budget), text: formatCount(budget) }));
  const getMaximum = (field) => Math.max(...results.map(({ figures }) => figures[field]));
  const createSeries = (tone, field, formatValue) =>
    [replays, [recorded]].map((source) => ({
      tone,
      isReference: source !== replays,
      points: source.map(({ budget, figures }) => ({
        x: getX(budget),
        value: figures[field],
        title: `${formatValue(figures[field])} ${source === replays ? "replayed" : "recorded"} at ${formatCount(budget)}`,
      })),
    }));
  const latencyChart = createLineChart("Latency by budget", {
    ticks: computeTicksMs(getMaximum("p99_ms")),
    formatTick: formatDuration,
    labels,
    series: ["p50", "p99"].flatMap((name) => createSeries(name, `${name}_ms`, formatDuration)),
  });
  const costChart = createLineChart("Build minutes by budget", {
    ticks: computeCountTicks(getMaximum("build_minutes")),
    formatTick: COMPACT_NUMBERS.format,
    labels,
    series: createSeries("build_minutes", "build_minutes", formatCount),
  });
  return [
    createGroup(
      "pair",
      createGroup("stack", latencyChart, createGroup("toolbar", createLegend("p50"), createLegend("p99"))),
      createGroup("stack", costChart, createGroup("toolbar", createLegend("build_minutes"))),
    ),
    createNote("The horizontal axis is the budget. Rings mark what really happened."),
  ];
}
