// The flaky and the quarantined tests of a queue.

import { createCard, createChangeLink, createNote, createTable, createTime } from "../components.js";
import { formatCount, formatDuration } from "../format.js";

const MAX_ROW_COUNT = 10;

export function createTestCards({ tests, quarantines }) {
  const flakyTable = createTable(tests.slice(0, MAX_ROW_COUNT), (row) => row.name, "", {
    Test: (row) => row.name,
    Flakes: (row) => `${formatCount(row.flake_count)} of ${formatCount(row.run_count)} runs`,
    "Slot time": (row) => formatDuration(row.slot_ms),
    Delay: (row) => formatDuration(row.delay_ms),
    "Last failed in": (row) => createChangeLink(row.last_failed_change),
  });
  const quarantineTable = createTable(quarantines, (row) => row.test, "", {
    Test: (row) => row.test,
    Targets: (row) => row.targets?.join(", ") ?? "All",
    Until: (row) => createTime(row.until_ms),
    User: (row) => row.actor,
    "Consecutive failures": (row) => formatCount(row.consecutive_failure_count),
    Reason: (row) => row.reason ?? "",
  });
  return [
    tests.length > 0 &&
      createCard(
        "Flaky tests that cost most",
        flakyTable,
        tests.length > MAX_ROW_COUNT && createNote(`mergeq tests lists all ${formatCount(tests.length)}.`),
      ),
    quarantines.length > 0 && createCard("Quarantined tests", quarantineTable),
  ];
}
