// The cards about final changes, which the overview and the statistics share.

import { createCard, createNote, createTable, createTargetLink } from "../components.js";
import { createElement } from "../dom.js";
import { formatCount, formatDuration } from "../format.js";

const sumTimesMs = (rows) => rows.reduce((sum, row) => sum + row.mean_ms, 0);

/** `footer` follows the table. */
export function createWaitCard({ waiting_times: times }, footer) {
  const totalMs = sumTimesMs(times);
  const budgetMs = sumTimesMs(times.filter((row) => row.budget_cost));
  const formatShare = (timeMs) => `${Math.round((100 * timeMs) / totalMs)}%`;
  const rows = times.filter((row) => row.mean_ms > 0);
  return createCard(
    "What landed changes waited for",
    totalMs > 0 &&
      createElement(
        "p",
        {},
        `Of a mean latency of ${formatDuration(totalMs)}, `,
        createElement("strong", {}, `${formatDuration(budgetMs)} (${formatShare(budgetMs)})`),
        " went to builds that started late. More slots shorten that part, but never remove it.",
      ),
    createTable(rows, (row) => row.cause, "No change landed.", {
      Cause: (row) => row.description,
      "Mean time": (row) => formatDuration(row.mean_ms),
      Share: (row) => formatShare(row.mean_ms),
    }),
    footer,
  );
}

export function createFlakyCard({ flaky_targets: targets }) {
  return createCard(
    "Flakiest targets",
    createTable(targets, (row) => row.target, "No flake named a target.", {
      Target: (row) => createTargetLink(row.target),
      Flakes: (row) => formatCount(row.flake_count),
      "Landed changes": (row) => formatCount(row.landed_count),
    }),
  );
}

export function createCostCards({ target_costs, all_targets_causes, all_targets_count, outcome_count }) {
  return [
    all_targets_count > 0 &&
      createCard(
        "Why changes affect all targets",
        createNote(`${formatCount(all_targets_count)} of ${formatCount(outcome_count)} changes did.`),
        createTable(all_targets_causes, (row) => row.cause, "", {
          "Path or reason": (row) => row.cause,
          Changes: (row) => formatCount(row.change_count),
        }),
      ),
    createCard(
      "Targets that cost most",
      createTable(target_costs, (row) => row.target, "No change is final.", {
        Target: (row) => createTargetLink(row.target),
        "Slot time": (row) => formatDuration(row.build_ms),
        Changes: (row) => formatCount(row.change_count),
      }),
    ),
  ];
}
