// Percentiles of submit-to-land latency over time.

import { createGroup, createLegend, createNote } from "../components.js";
import { createSvgElement } from "../dom.js";
import { formatDayTime, formatDuration, formatTime } from "../format.js";
import { computeTicksMs, formatFraction } from "./axis.js";

const PERCENTILES = ["p50", "p90", "p99"];
const PLOT = { top: 10, bottom: 150 };
const MAX_TIME_LABELS = 5;
const DAY_MS = 86400000;

export function createLatencyChart(intervals) {
  if (intervals.length === 0) {
    return createNote("No change has landed recently.");
  }
  const ticksMs = computeTicksMs(Math.max(...intervals.map((interval) => interval.p99_ms)));
  const startMs = intervals[0].start_at_ms;
  const spanMs = intervals.at(-1).end_at_ms - startMs;
  const getX = (timeMs) => formatFraction((timeMs - startMs) / spanMs);
  const getY = (latencyMs) => PLOT.bottom - (latencyMs / ticksMs.at(-1)) * (PLOT.bottom - PLOT.top);
  const formatLabel = Date.now() - startMs > DAY_MS ? formatDayTime : formatTime;

  const gridlines = ticksMs.map((tickMs) => [
    createSvgElement("line", { class: "gridline", x2: "100%", y1: getY(tickMs), y2: getY(tickMs) }),
    createSvgElement("text", { x: -8, y: getY(tickMs) + 4, "text-anchor": "end" }, formatDuration(tickMs)),
  ]);
  const labelCount = Math.min(MAX_TIME_LABELS, intervals.length);
  const timeLabels = Array.from({ length: labelCount }, (_, index) => {
    const timeMs = startMs + ((index + 0.5) / labelCount) * spanMs;
    return createSvgElement(
      "text",
      { class: index % 2 ? "minor" : "major", x: getX(timeMs), y: PLOT.bottom + 18, "text-anchor": "middle" },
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
      points
        .slice(1)
        .map(({ cx, cy }, index) =>
          createSvgElement("line", { class: "series", x1: points[index].cx, y1: points[index].cy, x2: cx, y2: cy }),
        ),
      points.map(({ cx, cy, label }) =>
        createSvgElement("circle", { class: "mark", cx, cy, r: 2.5 }, createSvgElement("title", {}, label)),
      ),
    );
  });
  return [
    createSvgElement(
      "svg",
      { class: "latency", height: 172, role: "img", "aria-label": "Latency percentiles" },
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
