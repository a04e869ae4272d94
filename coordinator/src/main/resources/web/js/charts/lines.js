// A line chart with a horizontal grid.

import { createSvgElement } from "../dom.js";
import { formatFraction } from "./axis.js";

const PLOT = { top: 10, bottom: 150 };

/**
 * `ticks` are the ascending values of the vertical axis, from 0. `labels` are those of the horizontal axis: { x, text, isMinor }.
 * Each of `series` is { tone, points, isReference }, and a point is { x, value, title }. `x` is a fraction of the width.
 * A reference has rings instead of a line.
 */
export function createLineChart(name, { ticks, formatTick, labels, series }) {
  const getY = (value) => PLOT.bottom - (value / ticks.at(-1)) * (PLOT.bottom - PLOT.top);
  const gridlines = ticks.map((tick) => [
    createSvgElement("line", { class: "gridline", x2: "100%", y1: getY(tick), y2: getY(tick) }),
    createSvgElement("text", { x: -8, y: getY(tick) + 4, "text-anchor": "end" }, formatTick(tick)),
  ]);
  const createLabel = ({ x, text, isMinor }) =>
    createSvgElement(
      "text",
      { class: isMinor ? "minor" : "major", x: formatFraction(x), y: PLOT.bottom + 18, "text-anchor": "middle" },
      text,
    );
  const createSeries = ({ tone, points, isReference }) => {
    const marks = points.map(({ x, value, title }) => ({ cx: formatFraction(x), cy: getY(value), title }));
    const createLine = ({ cx, cy }, index) =>
      createSvgElement("line", { class: "series", x1: marks[index].cx, y1: marks[index].cy, x2: cx, y2: cy });
    const style = isReference ? { class: "reference", r: 6 } : { class: "mark", r: 2.5 };
    return createSvgElement(
      "g",
      { class: tone },
      !isReference && marks.slice(1).map(createLine),
      marks.map(({ cx, cy, title }) =>
        createSvgElement("circle", { ...style, cx, cy }, createSvgElement("title", {}, title)),
      ),
    );
  };
  return createSvgElement(
    "svg",
    { class: "lines", height: 172, role: "img", "aria-label": name },
    gridlines,
    labels.map(createLabel),
    series.map(createSeries),
  );
}
