// The searchable list of workers: connected, lost, and drained while disconnected.

import { createLogButton } from "../build-log.js";
import { createBadge, createCard, createGroup, createNote, createTable, createTime } from "../components.js";
import { createElement, updateChildren } from "../dom.js";
import { formatCount, formatDateTime } from "../format.js";
import { createDrainButton } from "./controls.js";

const MAX_ROWS = 50;
const NAME_ORDER = new Intl.Collator("en", { numeric: true });
/** The conditions of a worker, in the order in which the list shows their workers. */
const CONDITIONS = ["suspected", "quarantined", "lost", "drained"];

const listConditions = (worker) => CONDITIONS.filter((condition) => worker[condition]);
const getRank = (worker) => [...CONDITIONS, undefined].indexOf(listConditions(worker)[0]);

function listWorkers({ workers, lost_workers, drained_workers }) {
  const drainedNames = new Set(drained_workers);
  const known = [
    ...workers.map((worker) => ({ ...worker, quarantined: Boolean(worker.quarantine) })),
    ...lost_workers.map((worker) => ({ ...worker, lost: true, drained: drainedNames.has(worker.name) })),
  ];
  known.forEach((worker) => drainedNames.delete(worker.name));
  return [...known, ...[...drainedNames].map((name) => ({ name, drained: true }))];
}

function describeSlots(worker) {
  if (worker.lost) {
    return ["not connected since ", createTime(worker.lost_at_ms)];
  }
  return worker.slot_count === undefined ? "not connected" : `${worker.build_count} of ${worker.slot_count}`;
}

function describeQuarantine({ since_ms, build, job }, hasLogs) {
  const jobs = `${job?.includes(",") ? "the jobs" : "job"} ${job}`;
  return [
    `Its ${job ? `runs of ${jobs}` : "builds"} have kept failing since ${formatDateTime(since_ms)}, most recently ${build}. It returns when a build of the mainline passes on it. `,
    hasLogs && createLogButton(build),
  ];
}

function createWorkerTable(workers, query, createControl, hasLogs) {
  const matches = workers
    .filter((worker) => worker.name.includes(query))
    .sort((left, right) => getRank(left) - getRank(right) || NAME_ORDER.compare(left.name, right.name));
  return [
    createTable(
      matches.slice(0, MAX_ROWS),
      (worker) => worker.name,
      query ? "No worker matches." : "No worker is connected.",
      {
        Name: (worker) => worker.name,
        State: (worker) => (listConditions(worker).length > 0 ? listConditions(worker) : ["healthy"]).map(createBadge),
        "Slots in use": describeSlots,
        ...(matches.some((worker) => worker.labels) && { Labels: (worker) => worker.labels?.join(", ") }),
        ...(matches.some((worker) => worker.quarantine) && {
          Reason: (worker) => worker.quarantine && describeQuarantine(worker.quarantine, hasLogs),
        }),
        ...(createControl && { Control: createControl }),
      },
    ),
    matches.length > MAX_ROWS &&
      createNote(`The first ${MAX_ROWS} of ${formatCount(matches.length)}. Search for the others.`),
  ];
}

export function createWorkerList(user) {
  const content = createGroup("stack");
  const searchInput = createElement("input", {
    type: "search",
    placeholder: "Search by name",
    "aria-label": "Search workers",
  });
  return {
    element: createCard("Workers", searchInput, content),
    renderData(cluster, queue) {
      const createControl = user.administrator && ((worker) => (!worker.lost || worker.drained) && createDrainButton(worker, queue));
      const [workers, hasLogs] = [listWorkers(cluster), Boolean(queue.mainline?.commit)];
      const renderTable = () =>
        updateChildren(content, createWorkerTable(workers, searchInput.value.trim(), createControl, hasLogs));
      searchInput.oninput = renderTable;
      renderTable();
    },
  };
}
