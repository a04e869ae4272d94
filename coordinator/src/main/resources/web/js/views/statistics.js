// The statistics of one queue in a period.

import { getJson } from "../api.js";
import { createLatencyChart } from "../charts/latency.js";
import { createCard, createGroup, createMetric, createNote } from "../components.js";
import { createElement, updateChildren } from "../dom.js";
import { formatCount, formatDateTime, formatDuration } from "../format.js";
import { getSelectedQueue } from "../routes.js";
import { createPeriodSelector, getSelectedRange } from "./period.js";
import { createCostCards, createFlakyCard, createWaitCard } from "./statistics-cards.js";
import { createWhatIfCard } from "./what-if.js";

/** A long period costs the coordinator thousands of reads, and changes slowly. */
const MAX_AGE_MS = 30000;

function createTotals({ latency, outcome_count: finalCount, budget_use: budgetUse }) {
  const slotMs = budgetUse.reduce((sum, use) => sum + use.recent_build_ms, 0);
  return createGroup(
    "columns",
    createMetric("Landed", formatCount(latency?.landed_count ?? 0), `of ${formatCount(finalCount)} final changes`),
    ["p50", "p90", "p99"].map((name) =>
      createMetric(`Latency ${name}`, latency ? formatDuration(latency[`${name}_ms`]) : "–", "submit to land"),
    ),
    createMetric("Build minutes", formatCount(Math.round(slotMs / 60000)), "of all builds in the period"),
  );
}

function createPeriodNote({ since_ms: sinceMs, until_ms: untilMs }, { outcome_count, sample_size }) {
  return createNote(
    `The changes that became final from ${formatDateTime(sinceMs)} to ${formatDateTime(untilMs)}.`,
    sample_size < outcome_count && ` The figures are estimated from ${formatCount(sample_size)} of them.`,
  );
}

export function createStatisticsView(user) {
  const queue = getSelectedQueue();
  const overview = createElement("div", { class: "stack", id: "statistics" });
  const targets = createGroup("pair");
  const whatIf = user.administrator ? createWhatIfCard(getSelectedRange) : undefined;
  let latest;

  async function fetchStatistics() {
    if (!latest || performance.now() - latest.fetchedAtMs > MAX_AGE_MS) {
      const range = getSelectedRange();
      latest = { range, statistics: await getJson("statistics", { queue, ...range }), fetchedAtMs: performance.now() };
    }
    return latest;
  }

  const heading = createGroup("toolbar", createElement("h1", {}, `Statistics of ${queue}`), createPeriodSelector());
  return {
    title: "Statistics",
    element: createGroup("stack", heading, overview, whatIf?.element, targets),
    fetchData: () => Promise.all([fetchStatistics(), getJson("queue", { queue }), whatIf?.fetchData()]),
    renderData([{ range, statistics }, { budget }, report]) {
      const chart = createLatencyChart(statistics.latency_history, "No change landed in this period.");
      updateChildren(
        overview,
        createPeriodNote(range, statistics),
        createTotals(statistics),
        createGroup("pair", createCard("Submit-to-land latency", chart), createWaitCard(statistics)),
      );
      updateChildren(targets, createCostCards(statistics), createFlakyCard(statistics));
      whatIf?.renderData(report, budget);
    },
  };
}
