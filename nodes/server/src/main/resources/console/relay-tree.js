import { createElement } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";
import { formatTooltip } from "./order-path.js";

/** @import { Cluster } from "./cluster.js" */
/** @import { ClusterNode } from "./cluster-node.js" */
/** @typedef {{node: ClusterNode, x: number, y: number, width: number}} Cell */

const MARGIN = 42;
const TIER_DISTANCE = 68;
const MIN_LABELED_WIDTH = 104;
const LABELED_ROW_HEIGHT = 54;
const MAX_LABELED_ROW_COUNT = 3;
const MIN_CELL_WIDTH = 10;
const MAX_RADIUS = 8;

/**
 * Draws each tier as rows, and each relay's link to the parents that it is connected to now.
 *
 * @param {Cluster} cluster
 * @param {number} width in pixels
 * @returns {Element}
 */
export function createRelayTree(cluster, width) {
  const cells = layOutTiers(cluster.getFeedTiers(), width);
  return createElement(
    "svg",
    { viewBox: `0 0 ${width} ${(cells.at(-1)?.y ?? 0) + MARGIN}`, role: "img", "aria-label": "Relay tree" },
    createElement("path", { class: "link up", d: formatLinks(cells, true) }),
    createElement("path", { class: "link unready", d: formatLinks(cells, false) }),
    ...cells.map(createFeedNode),
  );
}

/**
 * @param {ClusterNode[][]} tiers
 * @param {number} totalWidth
 * @returns {Cell[]}
 */
function layOutTiers(tiers, totalWidth) {
  /** @type {Cell[]} */
  const cells = [];
  for (const nodes of tiers) {
    const top = (cells.at(-1)?.y ?? MARGIN - TIER_DISTANCE) + TIER_DISTANCE;
    const labeledRowCount = Math.ceil(nodes.length / Math.max(1, Math.floor(totalWidth / MIN_LABELED_WIDTH)));
    const isLabeled = labeledRowCount <= MAX_LABELED_ROW_COUNT;
    const rowCount = isLabeled ? labeledRowCount : Math.ceil((nodes.length * MIN_CELL_WIDTH) / totalWidth);
    const rowLength = Math.ceil(nodes.length / rowCount);
    const width = totalWidth / rowLength;
    nodes.forEach((node, index) => {
      const y = top + Math.floor(index / rowLength) * (isLabeled ? LABELED_ROW_HEIGHT : MIN_CELL_WIDTH);
      cells.push({ node, width, x: ((index % rowLength) + 0.5) * width, y });
    });
  }
  return cells;
}

/**
 * @param {Cell[]} cells
 * @param {boolean} isReady selects the links whose parent is ready, or the others
 * @returns {string} an SVG path
 */
function formatLinks(cells, isReady) {
  const cellsByEndpoint = new Map(cells.map((cell) => [cell.node.config.feed_endpoint, cell]));
  let path = "";
  for (const child of cells) {
    for (const [endpoint, ready] of child.node.getSeries("feed_parent_ready")) {
      const parent = cellsByEndpoint.get(endpoint);
      if (parent && Boolean(ready) === isReady) {
        const middleY = (parent.y + child.y) / 2;
        path += `M${parent.x},${parent.y} C${parent.x},${middleY} ${child.x},${middleY} ${child.x},${child.y}`;
      }
    }
  }
  return path;
}

/**
 * @param {Cell} cell
 * @returns {Element}
 */
function createFeedNode({ node, x, y, width }) {
  const detail = node.isReady()
    ? `${formatCount(node.getValue("feed_subscribers"))} subs. · ${formatDuration(node.getLatencyUs("feed", "p99_us"))}`
    : node.getState();
  const labelY = node.config.kind === "publisher" ? y - 28 : y + 22;
  const labels = [
    createElement("text", { class: "name", x, y: labelY }, node.config.name),
    createElement("text", { x, y: labelY + 13 }, detail),
  ];
  return createElement(
    "g",
    { class: `feed-node ${node.getState()}` },
    createElement("title", {}, `${formatTooltip(node)}\n${detail}`),
    createElement("circle", { cx: x, cy: y, r: Math.min(MAX_RADIUS, width / 3) }),
    ...(width >= MIN_LABELED_WIDTH ? labels : []),
  );
}
