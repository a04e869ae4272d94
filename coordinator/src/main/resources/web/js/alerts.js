// Banners for the conditions that stop the whole queue.

import { createBanner } from "./components.js";
import { createLogButton } from "./dialogs.js";
import { formatDateTime } from "./format.js";

export function createQueueAlerts({ landing_pause: pause, mainline, budget, worker_count }) {
  const breakage = mainline?.breakage;
  return [
    pause &&
      createBanner(
        "warning",
        `${pause.actor} paused landing on ${formatDateTime(pause.paused_at_ms)}: ${pause.reason}`,
      ),
    breakage &&
      createBanner(
        "failed",
        `The mainline is broken at ${breakage.commit.slice(0, 12)}. Submit or push a fix. `,
        createLogButton(breakage.build),
      ),
    mainline?.remote_error && createBanner("failed", `The git remote fails: ${mainline.remote_error}`),
    worker_count === 0 && createBanner("warning", "No worker is connected, so no build can start."),
    budget === 0 && createBanner("warning", "The budget is 0, so no build can start."),
  ];
}
