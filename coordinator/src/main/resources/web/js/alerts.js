// Banners for the conditions that stop or slow the whole queue.

import { createBanner, createUrgentListLink } from "./components.js";
import { createLogButton } from "./build-log.js";
import { formatCount, formatDateTime, formatSentence } from "./format.js";
import { describePause } from "./pauses.js";

function describeCapacityShortage({ budget, worker_slot_count, usable_slot_count }) {
  if (worker_slot_count === 0) {
    return "No worker is connected, so no build can start.";
  }
  return usable_slot_count === 0
    ? "Every worker is drained, suspected or quarantined, so no build can start."
    : `The workers that accept builds have only ${formatCount(usable_slot_count)} slots for a budget of ${formatCount(budget)}.`;
}

function describeBreakage({ commit, after_direct_push }) {
  const location = commit ? ` (last checked at ${commit.slice(0, 12)})` : "";
  return after_direct_push
    ? `The mainline is broken${location}, after a direct push. Submit or push a fix. `
    : `The mainline fails to build${location}. No direct push explains it, so check the services that builds use. `;
}

export function createQueueAlerts(queue) {
  const { landing_pause: pause, mainline, outage, budget, usable_slot_count } = queue;
  const breakage = mainline?.breakage;
  return [
    queue.problems.map(({ message, since_ms }) =>
      createBanner("failed", formatSentence(`since ${formatDateTime(since_ms)}, ${message}`)),
    ),
    pause &&
      createBanner(
        "warning",
        describePause(pause),
        pause.allow_urgent && [" ", createUrgentListLink(queue.queue, "Show the urgent changes")],
      ),
    queue.manual_pause && createBanner("warning", describePause(queue.manual_pause)),
    queue.max_slots === 0 && createBanner("warning", "This queue's max_slots is 0, so none of its builds can start."),
    queue.unconfirmed_count > 0 &&
      createBanner(
        "warning",
        `Changes that are held since a restore or a recovery: ${queue.unconfirmed_count}. If yours should still land, run "mergeq confirm ID". Otherwise cancel it.`,
      ),
    breakage && createBanner("failed", describeBreakage(breakage), mainline.commit && createLogButton(breakage.build)),
    outage &&
      createBanner(
        "failed",
        `Builds of unrelated changes have been failing since ${formatDateTime(outage.since_ms)}. No change is failed for this. `,
        mainline?.commit && createLogButton(outage.build),
      ),
    mainline?.remote_error && createBanner("failed", `The git remote fails: ${mainline.remote_error}`),
    !queue.uses_team_ci &&
      usable_slot_count < Math.max(1, budget) &&
      createBanner("warning", describeCapacityShortage(queue)),
    budget === 0 && createBanner("warning", "The budget is 0, so no build can start."),
  ];
}
