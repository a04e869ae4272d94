// The overview: totals, latency, budget, changes and targets.

import { createQueueAlerts } from "../alerts.js";
import { getJson } from "../api.js";
import { createBudgetChart } from "../charts/budget.js";
import { createLatencyChart } from "../charts/latency.js";
import { createCard, createGroup, createMetric, createNote, createTable, createTargetLink } from "../components.js";
import { updateChildren } from "../dom.js";
import { formatCount, formatDuration, formatEnum } from "../format.js";
import { DEFAULT_QUEUE, getSelectedQueue } from "../routes.js";
import { createChangeList } from "./change-list.js";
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
      queue.landing_pause ? "landing is paused" : "changes in the queue",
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

function createTargetCards({ contended_targets, flaky_targets }) {
  const contendedTable = createTable(contended_targets, (row) => row.target, "No two pending changes share a target.", {
    Target: (row) => createTargetLink(row.target),
    Pending: (row) => formatCount(row.pending_count),
    Dependencies: (row) => formatCount(row.dependency_count),
  });
  const flakyTable = createTable(flaky_targets, (row) => row.target, "No recent flake named a target.", {
    Target: (row) => createTargetLink(row.target),
    Flakes: (row) => formatCount(row.flake_count),
    "Landed changes": (row) => formatCount(row.landed_count),
  });
  return [
    createCard("Targets that cause the most dependencies", contendedTable),
    createCard("Flakiest targets", flakyTable),
  ];
}

function createCostCards({ waiting_times, target_costs, all_targets_causes, all_targets_count, outcome_count }) {
  const waitTable = createTable(waiting_times, (row) => row.cause, "Nothing landed recently.", {
    Cause: (row) => formatEnum(row.cause),
    "Mean time": (row) => formatDuration(row.mean_ms),
  });
  const costTable = createTable(target_costs, (row) => row.target, "No change is final yet.", {
    Target: (row) => createTargetLink(row.target),
    "Slot time": (row) => formatDuration(row.build_ms),
    Changes: (row) => formatCount(row.change_count),
  });
  return [
    all_targets_count > 0 &&
      createCard(
        "Why changes affect all targets",
        createNote(`${formatCount(all_targets_count)} of the last ${formatCount(outcome_count)} changes did.`),
        createTable(all_targets_causes, (row) => row.cause, "", {
          "Path or reason": (row) => row.cause,
          Changes: (row) => formatCount(row.change_count),
        }),
      ),
    createCard("What landed changes waited for", waitTable),
    createCard("Targets that cost most", costTable),
  ];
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
      updateChildren(targets, createTargetCards(statistics), createCostCards(statistics));
      changeList.renderData(changePage);
    },
  };
}
