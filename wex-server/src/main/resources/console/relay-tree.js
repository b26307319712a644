import { createElement } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";
import { formatTooltip } from "./order-path.js";

/** @import { Cluster } from "./cluster.js" */
/** @import { ClusterNode } from "./cluster-node.js" */
/** @typedef {{node: ClusterNode, x: number, y: number, width: number}} Cell */

const WIDTH = 640;
const HEIGHT = 220;
const MARGIN = 42;
const MAX_ROW_LENGTH = 64;
const ROW_HEIGHT = 10;
const MIN_LABELED_WIDTH = 100;
const MAX_RADIUS = 8;

/**
 * Draws each tier as a row, and each relay's link to the parents that it is connected to now.
 *
 * @param {Cluster} cluster
 * @returns {Element}
 */
export function createRelayTree(cluster) {
  const cells = layOutTiers(cluster.getFeedTiers());
  return createElement(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${(cells.at(-1)?.y ?? 0) + MARGIN}`, role: "img", "aria-label": "Relay tree" },
    createElement("path", { class: "link up", d: formatLinks(cells, true) }),
    createElement("path", { class: "link unready", d: formatLinks(cells, false) }),
    ...cells.map(createFeedNode),
  );
}

/**
 * @param {ClusterNode[][]} tiers
 * @returns {Cell[]}
 */
function layOutTiers(tiers) {
  /** @type {Cell[]} */
  const cells = [];
  for (const nodes of tiers) {
    const previousY = cells.at(-1)?.y;
    const top = previousY === undefined ? MARGIN : previousY + (HEIGHT - 2 * MARGIN) / Math.min(2, tiers.length - 1);
    const rowLength = Math.min(nodes.length, MAX_ROW_LENGTH);
    const width = WIDTH / rowLength;
    nodes.forEach((node, index) => {
      cells.push({
        node,
        width,
        x: ((index % rowLength) + 0.5) * width,
        y: top + Math.floor(index / rowLength) * ROW_HEIGHT,
      });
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
    ? `${formatCount(node.getValue("feed_connections"))} conn. · ${formatDuration(node.getLatencyUs("feed", "p99_us"))}`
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
