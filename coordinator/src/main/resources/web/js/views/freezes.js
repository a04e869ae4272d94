// The freeze windows of a queue, and the administrators' controls of them.

import { postControl } from "../api.js";
import { createCard, createGroup, createNote, createTable } from "../components.js";
import { createActionButton } from "../dialogs.js";
import { formatDateTime } from "../format.js";
import { BROWSER_ZONE } from "../pauses.js";
import { formatQueueTitle } from "../routes.js";

const postQueueControl = (path, queue, body) => postControl(`queue/${path}`, queue, body, { queue: queue.queue });

function describeState({ in_effect, start_ms, end_ms, lifted_until_ms }) {
  if (lifted_until_ms !== undefined) {
    return `lifted${in_effect ? " for urgent changes" : ""} until ${formatDateTime(lifted_until_ms)}`;
  }
  return in_effect ? `in effect until ${formatDateTime(end_ms)}` : `starts ${formatDateTime(start_ms)}`;
}

function createRemoveButton({ name, in_effect }, queue) {
  return createActionButton({
    label: "Remove",
    title: formatQueueTitle(`Remove ${name}`, queue),
    description: `${name} no longer stops landing${in_effect ? ", starting now" : ""}.`,
    applyAction: () => postQueueControl("remove-freeze-window", queue, { name }),
  });
}

function createActions(queue, windows) {
  const setWindow = {
    label: "Set freeze window",
    description: "Nothing lands in the window, every week. Builds continue. It replaces a window of the same name.",
    input: { placeholder: "Name" },
    fields: {
      from: { label: "From", placeholder: "22:00, Fri 16:00 or Mon-Fri 09:00", required: true },
      to: { label: "To", placeholder: "06:00 or Mon 08:00", required: true },
      zone: { label: "Time zone", value: BROWSER_ZONE, required: true },
      reason: { label: "Reason (optional)" },
      allow_urgent: { label: "Urgent changes still land", type: "checkbox" },
    },
    applyAction: (name, values) => postQueueControl("freeze-window", queue, { name, ...values }),
  };
  const lift = {
    label: "Lift freeze",
    description: "Changes land during the rest of the current freeze, unless landing is paused. The windows recur as before.",
    fields: { only_urgent: { label: "Only urgent changes", type: "checkbox" } },
    applyAction: (unused, values) => postQueueControl("lift-freeze", queue, values),
  };
  const actions = windows.some((window) => window.in_effect) ? [lift, setWindow] : [setWindow];
  return createGroup("toolbar", actions.map((action) => createActionButton({ ...action, title: formatQueueTitle(action.label, queue) })));
}

export function createFreezeCard(queue, user) {
  const windows = queue.freeze_windows ?? [];
  return createCard(
    "Freeze windows",
    createTable(windows, (window) => window.name, "This queue has no freeze window.", {
      Name: ({ name, inherited_from }) => (inherited_from ? `${name} (of ${inherited_from})` : name),
      Schedule: ({ from, to, zone }) => `${from} to ${to}, ${zone}`,
      "Urgent changes": (window) => (window.allow_urgent ? "land" : "wait"),
      State: describeState,
      Reason: (window) => window.reason || "–",
      ...(user.administrator && { Action: (window) => !window.inherited_from && createRemoveButton(window, queue) }),
    }),
    windows.length > 0 && createNote(`The states are in this browser's time zone, ${BROWSER_ZONE}.`),
    user.administrator && createActions(queue, windows),
  );
}
