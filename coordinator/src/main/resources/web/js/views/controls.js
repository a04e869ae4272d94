// The administrators' controls, and the record of their use.

import { getJson, postControl } from "../api.js";
import {
  createButton,
  createCard,
  createChangeLink,
  createGroup,
  createInlineList,
  createTable,
  createTime,
} from "../components.js";
import { createActionButton } from "../dialogs.js";
import { updateChildren } from "../dom.js";
import { formatCount, formatDateTime, formatEnum } from "../format.js";
import { BROWSER_ZONE, parseEndTimeMs } from "../pauses.js";
import { formatQueueTitle, getSelectedQueue, hasOtherQueues } from "../routes.js";

const PAGE_SIZE = 20;
const SYSTEM_ACTOR = "(mergeq)";

/** Names what lands during a pause that allows urgent changes. `urgentPage` is the result of a search for them. */
export function describeUrgentChanges(urgentPage) {
  if (!urgentPage) {
    return "Each queue of this pattern lists its own urgent changes.";
  }
  const { changes, match_count } = urgentPage;
  const createItem = (change) => [createChangeLink(change.id), change.held && " (held)"];
  return match_count === 0
    ? "No change is urgent now, so nothing lands until one is marked."
    : ["These land if their builds pass:", createInlineList(changes, createItem, match_count)];
}

export function createQueueControls(queue, urgentPage) {
  const postQueueControl = (path, body) => postControl(path, queue, body, { queue: queue.queue });
  const postPause = (body, { until }) =>
    postQueueControl("queue/pause", { ...body, until_ms: until ? parseEndTimeMs(until) : undefined });
  const isFrozen = Boolean(queue.landing_pause?.freeze_window);
  const manualPause = isFrozen ? queue.manual_pause : queue.landing_pause;
  const pause = {
    label: "Pause landing",
    description: "Nothing lands until landing is resumed. Builds continue. Every user sees the reason.",
    input: { placeholder: "Reason" },
    fields: { until: { label: `Resume at (optional, ${BROWSER_ZONE})`, type: "datetime-local" } },
    applyAction: (reason, values) => postPause({ reason }, values),
  };
  const pauseExceptUrgent = {
    ...pause,
    label: "Land only urgent changes",
    description: [
      "Only urgent changes and their stack ancestors land until landing is resumed. Builds continue. Every user sees the reason. ",
      isFrozen && !queue.landing_pause.allow_urgent
        ? "The freeze stops urgent changes too, until it ends or is lifted for them."
        : describeUrgentChanges(urgentPage),
    ],
    applyAction: (reason, values) => postPause({ reason, allow_urgent: true }, values),
  };
  const resume = {
    label: "Resume landing",
    description: isFrozen
      ? "This ends every manual pause. The freeze stays in effect."
      : `This ends the pause by ${queue.landing_pause?.actor}: ${queue.landing_pause?.reason}`,
    applyAction: () => postQueueControl("queue/resume"),
  };
  const actions = manualPause ? [resume, manualPause.allow_urgent ? pause : pauseExceptUrgent] : [pause, pauseExceptUrgent];
  return actions.map((action) => createActionButton({ ...action, title: formatQueueTitle(action.label, queue) }));
}

export function createBudgetButton(queue) {
  const scope = hasOtherQueues(queue) ? " of all queues" : "";
  return createActionButton({
    label: "Set budget",
    title: `Set budget${scope}`,
    description: `The largest number of concurrent builds${scope}, now ${formatCount(queue.budget)}. A lower budget takes effect as builds finish.`,
    input: { placeholder: "New budget", type: "number", min: 0 },
    applyAction: (budget) => postControl("queue/budget", queue, { budget: Number(budget) }),
  });
}

export function createDrainButton({ name, drained }, queue) {
  return createActionButton({
    label: drained ? "Undrain" : "Drain",
    title: `${drained ? "Undrain" : "Drain"} ${name}`,
    description: drained ? `${name} gets builds again.` : `${name} finishes its builds and gets no new ones.`,
    applyAction: () => postControl(`workers/${encodeURIComponent(name)}/${drained ? "undrain" : "drain"}`, queue),
  });
}

function describeControl(event) {
  switch (event.type) {
    case "landing_paused":
      return `Paused landing${event.allow_urgent ? ", except for urgent changes" : ""}${event.until_ms ? ` until ${formatDateTime(event.until_ms)}` : ""}: ${event.reason}`;
    case "freeze_window_set":
      return `Set freeze window ${event.name}: ${event.from} to ${event.to}, ${event.zone}`;
    case "freeze_window_removed":
      return `Removed freeze window ${event.name}`;
    case "freeze_lifted":
      return `Lifted the freeze${event.only_urgent ? " for urgent changes" : ""}`;
    case "landing_resumed":
      return "Resumed landing";
    case "rollback_decided":
      return event.action === "push" ? "Had the lost commits pushed again" : "Accepted the loss of commits on the remote";
    case "budget_changed":
      return `Set the budget to ${formatCount(event.budget)}`;
    case "worker_drain_changed":
      return `${event.drained ? "Drained" : "Undrained"} ${event.worker}`;
    case "test_quarantined":
      return `Quarantined ${event.test} until ${formatDateTime(event.until_ms)}${event.reason && `: ${event.reason}`}`;
    case "test_quarantine_ended":
      return `Ended the quarantine of ${event.test}`;
    case "queue_set":
      return `Set queue ${event.name}`;
    case "queue_removed":
      return `Removed queue ${event.name}`;
    case "confirmation_required":
      return "Held every pending change until it is confirmed";
    case "changes_confirmed":
      return event.changes.length === 1
        ? ["Confirmed ", createChangeLink(event.changes[0])]
        : `Confirmed ${formatCount(event.changes.length)} changes`;
    case "urgency_changed":
      return [
        event.urgent ? "Marked urgent: " : "Cleared urgency: ",
        createChangeLink(event.change),
        event.actor === SYSTEM_ACTOR && ". The history of that change gives the reason.",
      ];
    default:
      return formatEnum(event.type);
  }
}

function createControlTable(events) {
  return createTable(events, (event) => JSON.stringify(event), "No control has been used.", {
    Time: (event) => createTime(event.time_s * 1000),
    User: (event) => event.actor,
    ...(events.some((event) => event.queue) && { Queue: (event) => event.queue ?? event.name }),
    Action: describeControl,
  });
}

export function createControlRecord() {
  /** The cursor of each page after the first, up to the displayed one. */
  let cursors = [];
  const content = createGroup("stack");
  const createPageButton = (label, pageCursors, disabled) =>
    createButton(
      label,
      () => {
        cursors = pageCursors;
        dispatchEvent(new Event("refresh"));
      },
      disabled,
    );
  return {
    element: createCard("Uses of controls", content),
    fetchData: () =>
      getJson("controls", {
        queue: getSelectedQueue(),
        limit: PAGE_SIZE,
        ...(cursors.length > 0 && { cursor: cursors.at(-1) }),
      }),
    renderData: ({ events, next_cursor }) =>
      updateChildren(
        content,
        createControlTable(events),
        (cursors.length > 0 || next_cursor !== undefined) &&
          createGroup(
            "toolbar",
            createPageButton("Newer", cursors.slice(0, -1), cursors.length === 0),
            createPageButton("Older", [...cursors, next_cursor], next_cursor === undefined),
          ),
      ),
  };
}
