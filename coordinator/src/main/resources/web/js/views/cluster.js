// Coordinators, workers and controls.

import { createQueueAlerts } from "../alerts.js";
import { getJson } from "../api.js";
import { createBadge, createCard, createFieldList, createGroup, createNote, createTable } from "../components.js";
import { createElement, updateChildren } from "../dom.js";
import { formatCount } from "../format.js";
import { createControlTable, createDrainButton, createQueueControls } from "./controls.js";

const MAX_WORKER_ROWS = 50;
const MAX_CONTROL_ROWS = 20;
const NAME_ORDER = new Intl.Collator("en", { numeric: true });

function getCoordinatorState({ status }) {
  if (!status?.ready) {
    return status ? "not_ready" : "unreachable";
  }
  return status.leader ? "leader" : "follower";
}

function createCoordinatorCard(coordinators) {
  return createCard(
    "Coordinators",
    createTable(coordinators, "", {
      Name: (coordinator) => coordinator.name,
      State: (coordinator) => createBadge(getCoordinatorState(coordinator)),
      Address: ({ url }) => createElement("a", { href: url }, url),
      "Waiting for": ({ status }) => status?.waiting_for_peers.join(", ") || "–",
    }),
  );
}

function createControlCard(queue, user) {
  const { mainline, budget, effective_budget } = queue;
  return createCard(
    "Controls",
    createFieldList({
      Landing: queue.landing_pause ? "paused" : "enabled",
      Budget:
        formatCount(budget) +
        (effective_budget > budget ? ` (${formatCount(effective_budget)} until builds finish)` : ""),
      Workers: `${formatCount(queue.worker_count)} with ${formatCount(queue.worker_slot_count)} slots`,
      Mainline: mainline?.commit && [createBadge(mainline.health), mainline.commit.slice(0, 12)],
    }),
    user.administrator ? createQueueControls(queue) : createNote("Only administrators can use the controls."),
  );
}

/** Lists the workers whose name contains `query`, suspected and drained ones first. */
function createWorkerTable({ workers, drained_workers }, query, user) {
  const connectedNames = new Set(workers.map((worker) => worker.name));
  const disconnected = drained_workers
    .filter((name) => !connectedNames.has(name))
    .map((name) => ({ name, drained: true, suspected: false }));
  const matches = [...workers, ...disconnected]
    .filter((worker) => worker.name.includes(query))
    .sort(
      (left, right) =>
        right.suspected - left.suspected || right.drained - left.drained || NAME_ORDER.compare(left.name, right.name),
    );
  return [
    createTable(matches.slice(0, MAX_WORKER_ROWS), query ? "No worker matches." : "No worker is connected.", {
      Name: (worker) => worker.name,
      State: ({ suspected, drained }) =>
        suspected || drained
          ? [suspected && createBadge("suspected"), drained && createBadge("drained")]
          : createBadge("healthy"),
      "Slots in use": (worker) =>
        connectedNames.has(worker.name) ? `${worker.build_count} of ${worker.slot_count}` : "not connected",
      ...(user.administrator && { Control: createDrainButton }),
    }),
    matches.length > MAX_WORKER_ROWS &&
      createNote(`The first ${MAX_WORKER_ROWS} of ${formatCount(matches.length)}. Search for the others.`),
  ];
}

export function createClusterView(user) {
  const [overview, workerList, controlRecord] = [createGroup("stack"), createGroup("stack"), createGroup("stack")];
  let cluster;
  const renderWorkers = () =>
    updateChildren(workerList, cluster && createWorkerTable(cluster, searchInput.value.trim(), user));
  const searchInput = createElement("input", {
    type: "search",
    placeholder: "Search by name",
    "aria-label": "Search workers",
    oninput: renderWorkers,
  });
  return {
    title: "Cluster",
    element: createGroup(
      "stack",
      overview,
      createCard("Workers", searchInput, workerList),
      createCard("Latest uses of controls", controlRecord),
    ),
    fetchData: () =>
      Promise.all([
        getJson("queue"),
        getJson("coordinators"),
        getJson("cluster"),
        getJson("controls", { limit: MAX_CONTROL_ROWS }),
      ]),
    renderData([queue, { coordinators }, clusterStatus, { events }]) {
      cluster = clusterStatus;
      updateChildren(
        overview,
        createQueueAlerts(queue),
        createGroup("split", createCoordinatorCard(coordinators), createControlCard(queue, user)),
      );
      renderWorkers();
      updateChildren(controlRecord, createControlTable(events));
    },
  };
}
