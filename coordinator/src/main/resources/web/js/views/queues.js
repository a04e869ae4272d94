// The list of the queues that the user may read, and the selector in the header.

import { getJson } from "../api.js";
import { createBadge, createCard, createGroup, createNote, createQueueLink, createTable } from "../components.js";
import { createElement, updateChildren } from "../dom.js";
import { formatCount, formatDuration } from "../format.js";
import { formatRoute, getRouteParameters, getSelectedQueue } from "../routes.js";

const MAX_ROWS = 100;

export const hasPattern = (queue) => queue.branch?.includes("*");

const listStates = ({ conditions, frozen, options }) => [
  ...conditions.map((condition) => (condition === "paused" && frozen ? "frozen" : condition)),
  ...(options.max_slots === 0 ? ["no_slots"] : []),
];

const compareActivity = (first, second) =>
  second.pending_count - first.pending_count || second.conditions.length - first.conditions.length;

function createQueueTable(queues, filter) {
  const matches = queues
    .filter((queue) => [queue.name, queue.branch, queue.repository].some((text) => text?.toLowerCase().includes(filter)))
    .sort(compareActivity);
  const formatSize = (queue, count) => (hasPattern(queue) ? "–" : formatCount(count));
  return [
    createTable(matches.slice(0, MAX_ROWS), (queue) => queue.name, "No queue matches.", {
      // A pattern has no changes of its own, but it has controls.
      Queue: (queue) => createQueueLink(queue.name, hasPattern(queue) ? "#/cluster" : "#/"),
      State: (queue) => listStates(queue).map(createBadge),
      Pending: (queue) => formatSize(queue, queue.pending_count),
      Oldest: ({ oldest_accepted_at_ms: sinceMs }) => (sinceMs ? formatDuration(Math.max(0, Date.now() - sinceMs)) : "–"),
      Builds: (queue) => formatSize(queue, queue.slot_count),
      Landed: (queue) => formatSize(queue, queue.landed_count),
      Weight: (queue) => formatCount(queue.options.weight),
      Branch: (queue) => queue.branch ?? "HEAD",
      Repository: (queue) => queue.repository ?? "–",
    }),
    matches.length > MAX_ROWS && createNote(`The busiest ${MAX_ROWS} of ${formatCount(matches.length)} queues.`),
  ];
}

export function createQueueListView() {
  let latestQueues = [];
  const results = createElement("div", { class: "stack", id: "queues" });
  const renderTable = () => updateChildren(results, createQueueTable(latestQueues, input.value.trim().toLowerCase()));
  const input = createElement("input", {
    type: "search",
    placeholder: "Filter by name, branch or repository",
    "aria-label": "Filter",
    oninput: renderTable,
  });
  return {
    title: "Queues",
    element: createGroup("stack", createCard("Queues", createGroup("toolbar", input), results)),
    fetchData: () => getJson("queues"),
    renderData({ queues }) {
      latestQueues = queues;
      renderTable();
    },
  };
}

/** Fills `select` with `queues`. Choosing one keeps the view, and the period of the statistics. */
export function renderQueueSelector(select, queues) {
  const selected = getSelectedQueue();
  const isClusterView = location.hash.startsWith("#/cluster");
  const options = queues.filter((queue) => isClusterView || !hasPattern(queue));
  select.replaceChildren(...options.map(({ name }) => createElement("option", { value: name }, name)));
  select.value = selected;
  select.onchange = () => {
    const path = location.hash.split("?")[0] || "#/";
    const period = path === "#/statistics" ? [...getRouteParameters()].filter(([name]) => name !== "queue") : [];
    location.hash = formatRoute(path, select.value, period);
  };
}
