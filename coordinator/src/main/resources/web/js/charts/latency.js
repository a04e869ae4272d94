// Percentiles of submit-to-land latency over time.

import { createGroup, createLegend, createNote } from "../components.js";
import { formatDayTime, formatDuration, formatTime } from "../format.js";
import { computeTicksMs } from "./axis.js";
import { createLineChart } from "./lines.js";

const PERCENTILES = ["p50", "p90", "p99"];
const MAX_TIME_LABELS = 5;

export function createLatencyChart(intervals, emptyText = "No change has landed recently.") {
  if (intervals.length === 0) {
    return createNote(emptyText);
  }
  const startMs = intervals[0].start_at_ms;
  const spanMs = intervals.at(-1).end_at_ms - startMs;
  const isToday = new Date(startMs).toDateString() === new Date().toDateString();
  const formatLabel = isToday ? formatTime : formatDayTime;
  const labelCount = Math.min(MAX_TIME_LABELS, intervals.length);
  const labels = Array.from({ length: labelCount }, (_, index) => {
    const x = (index + 0.5) / labelCount;
    return { x, text: formatLabel(startMs + x * spanMs), isMinor: index % 2 === 1 };
  });
  const series = PERCENTILES.map((name) => ({
    tone: name,
    points: intervals.map((interval) => ({
      x: ((interval.start_at_ms + interval.end_at_ms) / 2 - startMs) / spanMs,
      value: interval[`${name}_ms`],
      title: `${name} ${formatDuration(interval[`${name}_ms`])}, ${interval.landed_count} landed from ${formatLabel(interval.start_at_ms)}`,
    })),
  }));
  const ticks = computeTicksMs(Math.max(...intervals.map((interval) => interval.p99_ms)));
  return [
    createLineChart("Latency percentiles", { ticks, formatTick: formatDuration, labels, series }),
    createGroup(
      "toolbar",
      PERCENTILES.map((name) => createLegend(name)),
    ),
  ];
}
