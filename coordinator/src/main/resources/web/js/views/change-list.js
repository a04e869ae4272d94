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
import { formatRoute, getRouteParameters, getSelectedQueue } from "../routes.js";

const PAGE_SIZE = 25;
const INPUT_DELAY_MS = 120;
const MAX_FILTER_LENGTH = 1000;
const STATE_LABELS = {
  "": "All states",
  pending: "Pending",
  urgent: "Urgent",
  held: "Held",
  landed: "Landed",
  failed: "Failed",
  cancelled: "Cancelled",
};

/** The choices of `STATE_LABELS` that the API calls flags. */
const FLAGS = ["urgent", "held"];

/** Returns the filters and the offset. They are in the URL, so that a link, a reload and Back restore them. */
function getSelection() {
  const parameters = getRouteParameters();
  const state = parameters.get("state");
  return {
    query: parameters.get("query") ?? "",
    target: parameters.get("target") ?? "",
    state: Object.hasOwn(STATE_LABELS, state) ? state : "",
    offset: Math.max(0, parameters.get("offset") | 0),
  };
}

const omitDefaults = (selection) => Object.entries(selection).filter(([, value]) => value);

function updateSelection(fields) {
  const parameters = omitDefaults({ ...getSelection(), offset: 0, ...fields });
  history.replaceState(history.state, "", formatRoute("#/", getSelectedQueue(), parameters));
  dispatchEvent(new Event("refresh"));
}

function createFilterInput(name, label, placeholder) {
  let inputTimer;
  const input = createElement("input", {
    type: "search",
    value: getSelection()[name],
    maxlength: MAX_FILTER_LENGTH,
    placeholder,
    "aria-label": label,
    oninput: () => {
      clearTimeout(inputTimer);
      inputTimer = setTimeout(
        () => input.isConnected && updateSelection({ [name]: input.value.trim() }),
        INPUT_DELAY_MS,
      );
    },
  });
  return input;
}

function createResults({ changes, match_count, time_ms }) {
  const selection = getSelection();
  const { offset } = selection;
  const formatIfPending = (change, count) => (change.state === "pending" ? formatCount(count) : "–");
  return [
    createTable(
      changes,
      (change) => change.id,
      omitDefaults(selection).length > 0 ? "No change matches." : "No changes yet. Submit one with mergeq submit.",
      {
        Change: (change) => createChangeLink(change.id),
        ...(changes.some((change) => change.title) && { Title: (change) => change.title }),
        Author: (change) => change.author,
        State: createChangeBadges,
        "In queue": (change) => formatDuration((change.resolved_at_ms ?? time_ms) - (change.qualified_at_ms ?? change.accepted_at_ms)),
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

function fetchChanges() {
  const { state, ...selection } = getSelection();
  const parameters = { ...selection, [FLAGS.includes(state) ? "flag" : "state"]: state };
  return getJson("change-search", omitDefaults({ ...parameters, queue: getSelectedQueue(), limit: PAGE_SIZE }));
}

export function createChangeList() {
  const searchInput = createFilterInput("query", "Search", "Search by id, title, branch, user or target");
  const targetInput = createFilterInput("target", "Exact target", "Exact target");
  const stateSelect = createElement(
    "select",
    { "aria-label": "State", onchange: () => updateSelection({ state: stateSelect.value }) },
    Object.entries(STATE_LABELS).map(([value, label]) =>
      createElement("option", { value, selected: value === getSelection().state }, label),
    ),
  );
  const results = createElement("div", { class: "stack", id: "changes" });
  const element = createCard("Changes", createGroup("toolbar", searchInput, targetInput, stateSelect), results);
  element.toggleAttribute("data-scroll-target", omitDefaults(getSelection()).length > 0);
  return {
    element,
    fetchData: fetchChanges,
    renderData: (page) => updateChildren(results, createResults(page)),
  };
}
