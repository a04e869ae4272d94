// The searchable list of changes. The coordinator filters and pages it, so its cost here is constant.

import { getJson } from "../api.js";
import {
  createButton,
  createCard,
  createChangeBadges,
  createChangeLink,
  createGroup,
  createNote,
  createTable,
} from "../components.js";
import { createElement, updateChildren } from "../dom.js";
import { formatCount, formatDuration } from "../format.js";

const PAGE_SIZE = 25;
const INPUT_DELAY_MS = 120;
const STATE_LABELS = {
  "": "All states",
  pending: "Pending",
  landed: "Landed",
  failed: "Failed",
  cancelled: "Cancelled",
};

// The selection outlives the view, so that returning from a change restores it.
const selection = { query: "", state: "", offset: 0 };

function updateSelection(fields) {
  Object.assign(selection, { offset: 0 }, fields);
  dispatchEvent(new Event("refresh"));
}

function createResults({ changes, match_count, time_ms }) {
  const { offset } = selection;
  const formatIfPending = (change, count) => (change.state === "pending" ? formatCount(count) : "–");
  return [
    createTable(
      changes,
      selection.query || selection.state || offset
        ? "No change matches."
        : "No changes yet. Submit one with mergeq submit.",
      {
        Change: (change) => createChangeLink(change.id),
        ...(changes.some((change) => change.title) && { Title: (change) => change.title }),
        Author: (change) => change.author,
        State: createChangeBadges,
        "In queue": (change) => formatDuration((change.resolved_at_ms ?? time_ms) - change.accepted_at_ms),
        Targets: (change) => formatCount(change.target_count),
        Dependencies: (change) => formatIfPending(change, change.dependency_count),
        Builds: (change) => formatIfPending(change, change.running_build_count),
      },
    ),
    (offset > 0 || match_count > PAGE_SIZE) &&
      createGroup(
        "toolbar",
        createButton("Previous", () => updateSelection({ offset: offset - PAGE_SIZE }), offset === 0),
        createButton("Next", () => updateSelection({ offset: offset + PAGE_SIZE }), offset + PAGE_SIZE >= match_count),
        changes.length > 0 &&
          createNote(
            `${formatCount(offset + 1)} to ${formatCount(offset + changes.length)} of ${formatCount(match_count)}`,
          ),
      ),
  ];
}

export function createChangeList() {
  let inputTimer;
  const searchInput = createElement("input", {
    type: "search",
    value: selection.query,
    maxlength: 200,
    placeholder: "Search by id, title, author or target",
    "aria-label": "Search",
    oninput: () => {
      clearTimeout(inputTimer);
      inputTimer = setTimeout(() => updateSelection({ query: searchInput.value.trim() }), INPUT_DELAY_MS);
    },
  });
  const stateSelect = createElement(
    "select",
    { "aria-label": "State", onchange: () => updateSelection({ state: stateSelect.value }) },
    Object.entries(STATE_LABELS).map(([value, label]) =>
      createElement("option", { value, selected: value === selection.state }, label),
    ),
  );
  const results = createElement("div", { class: "stack", id: "changes" });
  return {
    element: createCard("Changes", createGroup("toolbar", searchInput, stateSelect), results),
    fetchData() {
      const { state, ...parameters } = selection;
      return getJson("change-search", { ...parameters, ...(state && { state }), limit: PAGE_SIZE });
    },
    renderData: (page) => updateChildren(results, createResults(page)),
  };
}
