// A change's builds on an axis of the time since its acceptance.

import { createSvgElement } from "../dom.js";
import { formatDuration } from "../format.js";
import { computeTicksMs, formatFraction } from "./axis.js";

const ROW_HEIGHT = 22;
const MIN_BAR_FRACTION = 0.005;

/** Returns the state to display. The verdict of `change` cancelled any build that was unfinished then. */
export const getBuildState = (build, change) => build.result ?? (change.verdict ? "cancelled" : build.state);

export function createTimeline(change, endMs) {
  const ticksMs = computeTicksMs(endMs - change.accepted_at_ms);
  const getX = (timeMs) => formatFraction((timeMs - change.accepted_at_ms) / ticksMs.at(-1));
  const height = change.builds.length * ROW_HEIGHT;
  const gridlines = ticksMs.map((tickMs, index) => {
    const x = getX(change.accepted_at_ms + tickMs);
    return [
      createSvgElement("line", { class: "gridline", x1: x, x2: x, y2: height }),
      createSvgElement(
        "text",
        { class: index % 2 ? "minor" : "major", x, y: height + 16, "text-anchor": "middle" },
        formatDuration(tickMs),
      ),
    ];
  });
  const bars = change.builds.map((build, index) => {
    const state = getBuildState(build, change);
    const x = getX(build.funded_at_ms);
    const y = index * ROW_HEIGHT + 4;
    const durationMs = (build.finished_at_ms ?? endMs) - build.funded_at_ms;
    const width = formatFraction(Math.max(MIN_BAR_FRACTION, durationMs / ticksMs.at(-1)));
    return [
      createSvgElement(
        "text",
        { x: -8, y: y + 11, "text-anchor": "end" },
        build.id,
        createSvgElement("tspan", { class: "minor" }, ` ${build.kind}`),
      ),
      createSvgElement(
        "rect",
        { class: `mark ${state}`, x, y, width, height: 14, rx: 3 },
        createSvgElement("title", {}, `${build.kind}, ${state}`),
      ),
    ];
  });
  return createSvgElement(
    "svg",
    { class: "timeline", height: height + 20, role: "img", "aria-label": "Build timeline" },
    gridlines,
    bars,
  );
}
