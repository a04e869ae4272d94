// Percentiles of submit-to-land latency over time.

import { createGroup, createLegend, createNote } from "../components.js";
import { createSvgElement } from "../dom.js";
import { formatDateTime, formatDuration, formatTime } from "../format.js";
import { computeTicksMs } from "./axis.js";

const PERCENTILES = ["p50", "p90", "p99"];
const PLOT = { left: 58, right: 890, top: 10, bottom: 150 };
const MAX_TIME_LABELS = 5;
const DAY_MS = 86400000;

export function createLatencyChart(intervals) {
  if (intervals.length === 0) {
    return createNote("No change has landed recently.");
  }
  const ticksMs = computeTicksMs(Math.max(...intervals.map((interval) => interval.p99_ms)));
  const startMs = intervals[0].start_at_ms;
  const spanMs = intervals.at(-1).end_at_ms - startMs;
  const getX = (timeMs) => PLOT.left + ((timeMs - startMs) / spanMs) * (PLOT.right - PLOT.left);
  const getY = (latencyMs) => PLOT.bottom - (latencyMs / ticksMs.at(-1)) * (PLOT.bottom - PLOT.top);
  const formatLabel = Date.now() - startMs > DAY_MS ? formatDateTime : formatTime;

  const gridlines = ticksMs.map((tickMs) => [
    createSvgElement("path", { class: "gridline", d: `M${PLOT.left} ${getY(tickMs)}H${PLOT.right}` }),
    createSvgElement("text", { x: PLOT.left - 8, y: getY(tickMs) + 4, "text-anchor": "end" }, formatDuration(tickMs)),
  ]);
  const labelCount = Math.min(MAX_TIME_LABELS, intervals.length);
  const timeLabels = Array.from({ length: labelCount }, (_, index) => {
    const timeMs = startMs + ((index + 0.5) / labelCount) * spanMs;
    return createSvgElement(
      "text",
      { x: getX(timeMs), y: PLOT.bottom + 18, "text-anchor": "middle" },
      formatLabel(timeMs),
    );
  });
  const series = PERCENTILES.map((name) => {
    const points = intervals.map((interval) => ({
      cx: getX((interval.start_at_ms + interval.end_at_ms) / 2),
      cy: getY(interval[`${name}_ms`]),
      label: `${name} ${formatDuration(interval[`${name}_ms`])}, ${interval.landed_count} landed from ${formatLabel(interval.start_at_ms)}`,
    }));
    return createSvgElement(
      "g",
      { class: name },
      createSvgElement("polyline", { class: "series", points: points.map(({ cx, cy }) => `${cx},${cy}`).join(" ") }),
      points.map(({ cx, cy, label }) =>
        createSvgElement("circle", { class: "mark", cx, cy, r: 2.5 }, createSvgElement("title", {}, label)),
      ),
    );
  });
  return [
    createSvgElement(
      "svg",
      { viewBox: "0 0 900 172", role: "img", "aria-label": "Latency percentiles" },
      gridlines,
      timeLabels,
      series,
    ),
    createGroup(
      "toolbar",
      PERCENTILES.map((name) => createLegend(name)),
    ),
  ];
}
