// A change's dependency graph. The change is on the left, and each column holds dependencies of the previous one.

import { createSvgElement } from "../dom.js";
import { abbreviateId, formatChangePath, formatProbability } from "../format.js";

const NODE = { width: 150, height: 42 };
const COLUMN_WIDTH = 186;
const ROW_HEIGHT = 56;
const MARGIN = 3;
const MAX_ID_LENGTH = 16;

export function getNodeState(node) {
  if (node.passed) {
    return "passed";
  }
  return node.building ? "running" : "waiting";
}

/** Maps each id to its coordinates. The members of `chain` get the first row. */
function computePositions(nodes, chain) {
  const columns = new Map(chain.map((id, index) => [id, index]));
  for (const node of nodes.toReversed()) {
    for (const id of node.dependencies.filter((dependency) => !chain.includes(dependency))) {
      columns.set(id, Math.min(columns.get(id) ?? Infinity, columns.get(node.id) + 1));
    }
  }
  const rowCounts = [];
  return new Map(
    nodes.map(({ id }) => {
      const column = columns.get(id);
      rowCounts[column] ??= column <= columns.get(chain.at(-1)) ? 1 : 0;
      const row = chain.includes(id) ? 0 : rowCounts[column]++;
      return [id, { x: MARGIN + column * COLUMN_WIDTH, y: MARGIN + row * ROW_HEIGHT }];
    }),
  );
}

function createEdge(source, target, isBlocking) {
  const startX = source.x + NODE.width;
  const [startY, endY] = [source.y + NODE.height / 2, target.y + NODE.height / 2];
  const gap = COLUMN_WIDTH - NODE.width;
  return createSvgElement("path", {
    class: isBlocking ? "edge blocking" : "edge",
    d: `M${startX} ${startY}C${startX + gap} ${startY} ${target.x - gap} ${endY} ${target.x} ${endY}`,
  });
}

function createNode(node, { x, y }, isSelected, graph) {
  const otherIds = graph.filter((other) => other !== node).map((other) => other.id);
  const tone = node.land_probability < 0.5 ? "failed" : getNodeState(node);
  return createSvgElement(
    "a",
    { class: `node ${tone} ${isSelected ? "selected" : ""}`, href: `#/${formatChangePath(node.id)}` },
    createSvgElement("title", {}, `${node.id} by ${node.author}\n${node.title}`),
    createSvgElement("rect", { x, y, rx: 7, ...NODE }),
    createSvgElement("text", { class: "name", x: x + 10, y: y + 18 }, abbreviateId(node.id, otherIds, MAX_ID_LENGTH)),
    createSvgElement("text", { x: x + 10, y: y + 33 }, `${formatProbability(node.land_probability)} to land`),
  );
}

export function createDependencyGraph({ change, graph, blocking_chain }) {
  const chain = [change.id, ...blocking_chain.map((blocker) => blocker.change.id)];
  const positions = computePositions(graph, chain);
  const edges = graph.map((node) =>
    node.dependencies
      .filter((id) => positions.get(id).x === positions.get(node.id).x + COLUMN_WIDTH)
      .map((id) => createEdge(positions.get(node.id), positions.get(id), chain[chain.indexOf(id) - 1] === node.id)),
  );
  const nodes = graph.map((node) => createNode(node, positions.get(node.id), node.id === change.id, graph));
  const getExtent = (axis) => Math.max(...[...positions.values()].map((position) => position[axis])) + MARGIN;
  return createSvgElement(
    "svg",
    { width: getExtent("x") + NODE.width, height: getExtent("y") + NODE.height, "aria-label": "Dependency graph" },
    edges,
    nodes,
  );
}
