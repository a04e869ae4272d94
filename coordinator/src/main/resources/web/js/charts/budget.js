// The use of the budget by kind of build.

import { createLegend, createTable } from "../components.js";
import { createSvgElement } from "../dom.js";
import { formatCount } from "../format.js";

export function createBudgetChart(budgetUse, queue) {
  const sumField = (name) => budgetUse.reduce((sum, use) => sum + use[name], 0);
  const totalMs = sumField("recent_build_ms");
  const rows = [
    ...budgetUse.filter((use) => use.kind !== "mainline_check" || queue.mainline || use.recent_build_ms > 0),
    { kind: "cancelling", running_count: sumField("cancelling_count") },
  ];
  let usedCount = 0;
  const segments = rows.map(({ kind, running_count: width }) => {
    usedCount += width;
    return createSvgElement("rect", { class: `mark ${kind}`, x: usedCount - width, width, height: 1 });
  });
  const viewBox = `0 0 ${Math.max(1, usedCount, queue.budget)} 1`;
  return [
    createSvgElement("svg", { class: "meter", viewBox, preserveAspectRatio: "none", "aria-hidden": true }, segments),
    createTable(rows, (use) => use.kind, "", {
      Kind: (use) => createLegend(use.kind),
      "Slots now": (use) => formatCount(use.running_count),
      "Recent time": (use) => (use.recent_build_ms ? `${((100 * use.recent_build_ms) / totalMs).toFixed(1)}%` : "–"),
    }),
  ];
}
