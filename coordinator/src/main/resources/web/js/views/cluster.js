// Coordinators, workers and controls.

import { createQueueAlerts } from "../alerts.js";
import { getJson } from "../api.js";
import { createBadge, createCard, createFieldList, createGroup, createNote, createTable } from "../components.js";
import { createElement, updateChildren } from "../dom.js";
import { formatCount } from "../format.js";
import { describePauseEnd } from "../pauses.js";
import { getSelectedQueue, hasOtherQueues } from "../routes.js";
import { createBudgetButton, createControlRecord, createQueueControls, describeUrgentChanges } from "./controls.js";
import { createFreezeCard } from "./freezes.js";
import { createWorkerList } from "./workers.js";

function getCoordinatorState({ status }, hasQuorum) {
  if (!status?.ready) {
    return status ? "not_ready" : "unreachable";
  }
  if (!hasQuorum) {
    return "no_quorum";
  }
  return status.leader ? "leader" : "follower";
}

function createCoordinatorCard(coordinators, getState) {
  return createCard(
    "Coordinators",
    createTable(coordinators, (coordinator) => coordinator.name, "No coordinator has answered.", {
      Name: (coordinator) => coordinator.name,
      State: (coordinator) => createBadge(getState(coordinator)),
      Address: ({ url }) => createElement("a", { href: url }, url),
      "Waiting for": ({ status }) => status?.waiting_for_peers.join(", ") || "–",
    }),
  );
}

function describeLanding(pause) {
  if (!pause) {
    return "enabled";
  }
  const stop = pause.freeze_window ? "frozen" : "paused for all changes";
  return (pause.allow_urgent ? "only urgent changes" : stop) + describePauseEnd(pause);
}

function createControlCard(queue, urgentPage, user) {
  const { mainline, budget, effective_budget } = queue;
  const isShared = hasOtherQueues(queue);
  const clusterFields = {
    Budget:
      formatCount(budget) + (effective_budget > budget ? ` (${formatCount(effective_budget)} until builds finish)` : ""),
    Workers: `${formatCount(queue.worker_count)} with ${formatCount(queue.worker_slot_count)} slots`,
  };
  const controls = user.administrator && createQueueControls(queue, urgentPage);
  const budgetButton = user.administrator && createBudgetButton(queue);
  const queueCard = createCard(
    "Controls",
    createFieldList({
      Queue: isShared && queue.queue,
      Landing: describeLanding(queue.landing_pause),
      Urgent: queue.landing_pause?.allow_urgent && describeUrgentChanges(urgentPage),
      ...(!isShared && clusterFields),
      Mainline: mainline?.commit && [createBadge(mainline.health), mainline.commit.slice(0, 12)],
    }),
    controls
      ? createGroup("toolbar", controls, !isShared && budgetButton)
      : createNote("Only administrators can use the controls."),
  );
  return isShared
    ? createGroup(
        "stack",
        queueCard,
        createCard("All queues", createFieldList(clusterFields), createGroup("toolbar", budgetButton)),
      )
    : queueCard;
}

/** Returns null for a pattern, which has no changes of its own. */
const fetchUrgentChanges = () =>
  getJson("change-search", { queue: getSelectedQueue(), flag: "urgent" }).catch((error) =>
    error.code === "invalid_request" ? null : Promise.reject(error),
  );

export function createClusterView(user) {
  const overview = createGroup("stack");
  const workerList = createWorkerList(user);
  const controlRecord = createControlRecord();
  let latestQueue;
  let latestUrgentPage;
  let latestCoordinators = [];
  const renderOverview = (getState) =>
    updateChildren(
      overview,
      latestQueue && createQueueAlerts(latestQueue),
      createGroup(
        "split",
        createCoordinatorCard(latestCoordinators, getState),
        latestQueue && createControlCard(latestQueue, latestUrgentPage, user),
      ),
      latestQueue && createFreezeCard(latestQueue, user),
    );
  return {
    title: "Cluster",
    element: createGroup("stack", overview, workerList.element, controlRecord.element),
    fetchData: () =>
      Promise.all([
        getJson("queue", { queue: getSelectedQueue() }),
        getJson("coordinators"),
        getJson("cluster"),
        controlRecord.fetchData(),
        fetchUrgentChanges(),
      ]),
    renderData([queue, { coordinators }, cluster, controlPage, urgentPage]) {
      [latestQueue, latestCoordinators, latestUrgentPage] = [queue, coordinators, urgentPage];
      renderOverview((coordinator) => getCoordinatorState(coordinator, true));
      workerList.renderData(cluster, queue);
      controlRecord.renderData(controlPage);
    },
    /** `coordinators` is undefined if the coordinator that serves the page did not answer. */
    renderOutage(coordinators) {
      latestCoordinators = coordinators ?? latestCoordinators;
      renderOverview((coordinator) => (coordinators ? getCoordinatorState(coordinator, false) : "unknown"));
    },
  };
}
