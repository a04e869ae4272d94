// A change's builds on an axis of the time since its acceptance.

import { createSvgElement } from "../dom.js";
import { formatDuration } from "../format.js";
import { computeTicksMs } from "./axis.js";

const PLOT = { left: 160, right: 1270 };
const ROW_HEIGHT = 22;

/** Returns the state to display. The verdict of `change` cancelled any build that was unfinished then. */
export const getBuildState = (build, change) => build.result ?? (change.verdict ? "cancelled" : build.state);

export function createTimeline(change, endMs) {
  const ticksMs = computeTicksMs(endMs - change.accepted_at_ms);
  const getX = (timeMs) => PLOT.left + ((timeMs - change.accepted_at_ms) / ticksMs.at(-1)) * (PLOT.right - PLOT.left);
  const height = change.builds.length * ROW_HEIGHT;
  const gridlines = ticksMs.map((tickMs) => {
    const x = getX(change.accepted_at_ms + tickMs);
    return [
      createSvgElement("path", { class: "gridline", d: `M${x} 0V${height}` }),
      createSvgElement("text", { x, y: height + 16, "text-anchor": "middle" }, formatDuration(tickMs)),
    ];
  });
  const bars = change.builds.map((build, index) => {
    const state = getBuildState(build, change);
    const x = getX(build.funded_at_ms);
    const y = index * ROW_HEIGHT + 4;
    const width = Math.max(2, getX(build.finished_at_ms ?? endMs) - x);
    return [
      createSvgElement("text", { x: 0, y: y + 11 }, `${build.id} ${build.kind}`),
      createSvgElement(
        "rect",
        { class: `mark ${state}`, x, y, width, height: 14, rx: 3 },
        createSvgElement("title", {}, state),
      ),
    ];
  });
  return createSvgElement(
    "svg",
    { viewBox: `0 0 1300 ${height + 20}`, role: "img", "aria-label": "Build timeline" },
    gridlines,
    bars,
  );
}
