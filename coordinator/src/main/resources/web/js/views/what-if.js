// The replay of a period at other budgets. Its request is in the URL, so a reload continues it.

import { getJson } from "../api.js";
import { createWhatIfCharts } from "../charts/what-if.js";
import { createBanner, createCard, createGroup, createNote, createTable } from "../components.js";
import { createElement, updateChildren } from "../dom.js";
import { formatCount, formatDuration, formatSentence } from "../format.js";
import { getRouteParameters } from "../routes.js";

const REQUEST_PARAMETERS = ["budgets", "since_ms", "until_ms"];

function readRequest() {
  const parameters = getRouteParameters();
  const entries = [...parameters].filter(([name]) => REQUEST_PARAMETERS.includes(name));
  return parameters.has("budgets") ? Object.fromEntries(entries) : undefined;
}

function saveRequest(request) {
  const parameters = new URLSearchParams({ ...Object.fromEntries(getRouteParameters()), ...request });
  history.replaceState(history.state, "", `${location.hash.split("?")[0]}?${parameters}`);
}

function createResults({ recorded, replays, caveats }) {
  const rows = [{ ...recorded, source: "recorded" }, ...replays.map((replay) => ({ ...replay, source: "replayed" }))];
  const formatFigure = (field, formatValue) => (row) => (row.figures ? formatValue(row.figures[field]) : "–");
  return [
    createWhatIfCharts(
      recorded,
      replays.filter(({ figures }) => figures),
    ),
    createTable(rows, (row) => `${row.source} ${row.budget}`, "", {
      Budget: (row) => `${formatCount(row.budget)} ${row.source}`,
      p50: formatFigure("p50_ms", formatDuration),
      p99: formatFigure("p99_ms", formatDuration),
      "Build minutes": formatFigure("build_minutes", formatCount),
    }),
    replays.map(({ budget, failure }) => failure && createBanner("failed", `With a budget of ${budget}, ${failure}.`)),
    caveats.map((caveat) => createBanner("warning", caveat)),
  ];
}

function createProgress({ recorded, progress_percent: percent }) {
  return createGroup(
    "toolbar",
    createElement("progress", { max: 100, value: percent, "aria-label": "Progress of the replay" }),
    recorded ? `Replaying: ${percent}%` : "Reading the history…",
  );
}

/** `getRange` returns the period's `since_ms` and `until_ms` as of now. */
export function createWhatIfCard(getRange) {
  let request = readRequest();
  let isFinal = false;
  const results = createElement("div", { class: "stack", id: "what-if" });
  const input = createElement("input", { "aria-label": "Budgets", required: true, value: request?.budgets });
  const startReplay = (event) => {
    event.preventDefault();
    request = { budgets: input.value.match(/[^\s,]+/g)?.join() ?? "", ...getRange() };
    isFinal = false;
    saveRequest(request);
    updateChildren(results, createProgress({ progress_percent: 0 }));
    dispatchEvent(new Event("refresh"));
  };
  const button = createElement("button", { class: "primary" }, "Replay");

  async function pollReplay() {
    try {
      return await getJson("what-if", request);
    } catch (error) {
      if (error.code === "overloaded") {
        return { state: "running", waitCause: error.message };
      } else if (error.code === "invalid_request") {
        return { state: "refused", refusal: error.message };
      }
      throw error;
    }
  }

  return {
    element: createCard(
      "What if the budget were different?",
      createNote("Replays the period's changes of all queues at each of these budgets. It changes nothing."),
      createElement("form", { onsubmit: startReplay }, createGroup("toolbar", input, button)),
      results,
    ),
    fetchData: () => (request && !isFinal ? pollReplay() : undefined),
    renderData(report, budget) {
      if (!input.hasAttribute("value")) {
        input.defaultValue = [0.5, 2].map((factor) => Math.max(1, Math.round(factor * budget))).join(", ");
      }
      if (report) {
        isFinal = report.state !== "running";
        updateChildren(
          results,
          report.waitCause ? createNote(`Waiting: ${report.waitCause}.`) : !isFinal && createProgress(report),
          report.refusal && createBanner("failed", formatSentence(report.refusal)),
          report.recorded && createResults(report),
        );
      }
    },
  };
}
