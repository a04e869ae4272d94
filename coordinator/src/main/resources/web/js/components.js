// The elements that several views share.

import { createElement } from "./dom.js";
import { formatChangePath, formatCount, formatDateTime, formatEnum } from "./format.js";
import { formatRoute, getSelectedQueue } from "./routes.js";

const MAX_VISIBLE_ITEMS = 5;
const MAX_COLLAPSED_ITEMS = 200;
const MAX_UNWRAPPED_LENGTH = 22;

export const createNote = (...content) => createElement("p", { class: "muted" }, content);
export const createBadge = (state) => createElement("span", { class: `badge ${state}` }, formatEnum(state));
export const createLegend = (tone, label = formatEnum(tone)) =>
  createElement("span", { class: `legend ${tone}` }, label);
export const createTime = (timeMs) => createElement("time", {}, formatDateTime(timeMs));
export const createBanner = (tone, ...content) => createElement("p", { class: `banner ${tone}` }, content);
export const createGroup = (layout, ...content) => createElement("div", { class: layout }, content);
export const createButton = (label, onclick, disabled = false) =>
  createElement("button", { type: "button", onclick, disabled }, label);
export const createChangeLink = (id) => createElement("a", { href: `#/${formatChangePath(id)}` }, id);

export const createTargetLink = (target, queue = getSelectedQueue()) =>
  createElement("a", { href: formatRoute("#/", queue, [["target", target]]) }, target);
export const createUrgentListLink = (queue, text) =>
  createElement("a", { href: formatRoute("#/", queue, [["state", "urgent"]]) }, text);
export const createQueueLink = (name, path = "#/") => createElement("a", { href: formatRoute(path, name) }, name);

/** Creates a link to another site, or only its text if `url` is not an HTTP URL. */
export const createExternalLink = (url, text) =>
  /^https?:/i.test(url) ? createElement("a", { href: url }, text) : text;

export function createCard(title, ...content) {
  return createElement("section", { class: "card", "data-key": title }, createElement("h2", {}, title), content);
}

export function createMetric(label, value, detail) {
  return createGroup("card metric", createNote(label), createElement("strong", {}, value), createNote(detail));
}

export function createChangeBadges(change) {
  return [
    createBadge(change.held ? "held" : change.state),
    change.urgent ? createBadge("urgent") : change.priority === "low" && createBadge("low_priority"),
  ];
}

function createCell(heading, content) {
  const cell = createElement("td", { "data-heading": heading }, content);
  cell.classList.toggle("long", cell.textContent.length > MAX_UNWRAPPED_LENGTH);
  return cell;
}

/**
 * Creates a table. `getKey` returns what identifies a row across refreshes, and `columns` maps each heading to a
 * function from a row to the content of its cell.
 */
export function createTable(rows, getKey, emptyText, columns) {
  if (rows.length === 0) {
    return createNote(emptyText);
  }
  const createRow = (row) =>
    createElement(
      "tr",
      { "data-key": getKey(row) },
      Object.entries(columns).map(([heading, getContent]) => createCell(heading, getContent(row))),
    );
  const headings = Object.keys(columns).map((heading) => createElement("th", { scope: "col" }, heading));
  const head = createElement("thead", {}, createElement("tr", {}, headings));
  return createGroup("scroll", createElement("table", {}, head, createElement("tbody", {}, rows.map(createRow))));
}

/** Creates a description list of the entries of `fields` that have a value. */
export function createFieldList(fields) {
  const createField = ([name, value]) => value && [createElement("dt", {}, name), createElement("dd", {}, value)];
  return createElement("dl", {}, Object.entries(fields).map(createField));
}

/** Creates a comma-separated list of `items`, which are part of `totalCount`. All but the first are collapsed. */
export function createInlineList(items, createItem = String, totalCount = items.length) {
  const joinItems = (start, end) => items.slice(start, end).map((item, index) => [index > 0 && ", ", createItem(item)]);
  const collapsedCount = totalCount - MAX_VISIBLE_ITEMS;
  const collapsed =
    collapsedCount > 0 &&
    createElement(
      "details",
      {},
      createElement("summary", {}, `${formatCount(collapsedCount)} more`),
      joinItems(MAX_VISIBLE_ITEMS, MAX_VISIBLE_ITEMS + MAX_COLLAPSED_ITEMS),
      (collapsedCount > MAX_COLLAPSED_ITEMS || totalCount > items.length) && ", …",
    );
  return items.length === 0 ? "–" : createGroup("list", joinItems(0, MAX_VISIBLE_ITEMS), collapsed);
}
