// The administrators' controls, and the record of their use.

import { postControl } from "../api.js";
import { createChangeLink, createGroup, createTable } from "../components.js";
import { createActionButton } from "../dialogs.js";
import { formatCount, formatDateTime, formatEnum } from "../format.js";

export function createQueueControls(queue) {
  const pause = {
    label: "Pause landing",
    description: "Nothing lands until landing is resumed. Builds continue. Every user sees the reason.",
    input: { placeholder: "Reason" },
    applyAction: (reason) => postControl("queue/pause", { reason }),
  };
  const resume = {
    label: "Resume landing",
    description: "Changes whose builds have passed start to land.",
    applyAction: () => postControl("queue/resume"),
  };
  const setBudget = {
    label: "Set budget",
    description: "The largest number of concurrent builds. A lower budget takes effect as builds finish.",
    input: { placeholder: "Budget", type: "number", min: 0, value: queue.budget },
    applyAction: (budget) => postControl("queue/budget", { budget: Number(budget) }),
  };
  return createGroup("toolbar", [queue.landing_pause ? resume : pause, setBudget].map(createActionButton));
}

export function createDrainButton({ name, drained }) {
  return createActionButton({
    label: drained ? "Undrain" : "Drain",
    description: drained ? `${name} gets builds again.` : `${name} finishes its builds and gets no new ones.`,
    applyAction: () => postControl(`workers/${encodeURIComponent(name)}/${drained ? "undrain" : "drain"}`),
  });
}

function describeControl(event) {
  switch (event.type) {
    case "landing_paused":
      return `Paused landing: ${event.reason}`;
    case "landing_resumed":
      return "Resumed landing";
    case "budget_changed":
      return `Set the budget to ${formatCount(event.budget)}`;
    case "worker_drain_changed":
      return `${event.drained ? "Drained" : "Undrained"} ${event.worker}`;
    case "urgency_changed":
      return [event.urgent ? "Marked urgent: " : "Cleared urgency: ", createChangeLink(event.change)];
    default:
      return formatEnum(event.type);
  }
}

export function createControlTable(events) {
  return createTable(events, "No control has been used.", {
    Time: (event) => formatDateTime(event.time_s * 1000),
    User: (event) => event.actor,
    Action: (event) => createGroup("list", describeControl(event)),
  });
}
