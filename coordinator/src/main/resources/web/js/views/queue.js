// The overview: totals, latency, budget, changes and targets.

import { createQueueAlerts } from "../alerts.js";
import { getJson } from "../api.js";
import { createBudgetChart } from "../charts/budget.js";
import { createLatencyChart } from "../charts/latency.js";
import { createCard, createGroup, createMetric, createTable, createTargetLink } from "../components.js";
import { createElement, updateChildren } from "../dom.js";
import { formatCount, formatDuration } from "../format.js";
import { DEFAULT_QUEUE, formatRoute, getSelectedQueue } from "../routes.js";
import { createChangeList } from "./change-list.js";
import { createCostCards, createFlakyCard, createWaitCard } from "./statistics-cards.js";
import { createTestCards } from "./tests.js";

function createTotals(queue, latency) {
  const createLatencyMetric = (name) =>
    latency
      ? createMetric(
          `Latency ${name}`,
          formatDuration(latency[`${name}_ms`]),
          `last ${formatCount(latency.landed_count)} landed`,
        )
      : createMetric(`Latency ${name}`, "–", "nothing landed recently");
  return createGroup(
    "columns",
    createMetric(
      "Pending",
      formatCount(queue.pending_count),
      queue.landing_pause ? `landing is ${queue.landing_pause.freeze_window ? "frozen" : "paused"}` : "changes in the queue",
    ),
    createMetric(
      "Builds",
      formatCount(queue.queue_slot_count),
      `of a ${queue.queue_count > 1 ? "shared " : ""}budget of ${formatCount(queue.budget)}`,
    ),
    createLatencyMetric("p50"),
    createLatencyMetric("p99"),
    createMetric(
      "Landed",
      formatCount(queue.landed_count),
      `${formatCount(queue.failed_count)} failed, ${formatCount(queue.cancelled_count)} cancelled`,
    ),
  );
}

function createContentionCard({ contended_targets: targets }) {
  return createCard(
    "Targets that cause the most dependencies",
    createTable(targets, (row) => row.target, "No two pending changes share a target.", {
      Target: (row) => createTargetLink(row.target),
      Pending: (row) => formatCount(row.pending_count),
      Dependencies: (row) => formatCount(row.dependency_count),
    }),
  );
}

export function createQueueView() {
  const overview = createGroup("stack");
  const targets = createGroup("stack");
  const changeList = createChangeList();
  const parameters = { queue: getSelectedQueue() };
  return {
    title: parameters.queue === DEFAULT_QUEUE ? "Queue" : parameters.queue,
    element: createGroup("stack", overview, createGroup("split", changeList.element, targets)),
    fetchData: () =>
      Promise.all([...["queue", "statistics", "tests"].map((path) => getJson(path, parameters)), changeList.fetchData()]),
    renderData([queue, statistics, tests, changePage]) {
      const latencyCard = createCard("Submit-to-land latency", createLatencyChart(statistics.latency_history));
      const budgetCard = createCard("Budget use", createBudgetChart(statistics.budget_use, queue));
      updateChildren(
        overview,
        createQueueAlerts(queue),
        createTotals(queue, statistics.latency),
        createGroup("split", latencyCard, budgetCard),
        createTestCards(tests),
      );
      const statisticsUrl = formatRoute("#/statistics", parameters.queue);
      updateChildren(
        targets,
        createContentionCard(statistics),
        createFlakyCard(statistics),
        createWaitCard(statistics, createElement("a", { href: statisticsUrl }, "Other periods and budgets")),
        createCostCards(statistics),
      );
      changeList.renderData(changePage);
    },
  };
}
