// The cluster's totals: the header's status, the row of figures, and their charts.

import { createChart, HISTORY_MS } from "./chart.js";
import { sumValues } from "./cluster.js";
import { createElement } from "./dom.js";
import { formatCompactCount, formatCount, formatDuration } from "./format.js";

/** @import { Cluster } from "./cluster.js" */
/** @import { ClusterNode } from "./cluster-node.js" */
/** @typedef {ReturnType<typeof computeTotals>} Totals */

/**
 * @param {Totals[]} history
 * @param {Cluster} cluster
 * @returns {Totals[]} `history` with the current totals, and without those that no chart shows any more
 */
export function extendHistory(history, cluster) {
  return [...history.filter((totals) => totals.timeMs > Date.now() - HISTORY_MS), computeTotals(cluster)];
}

/**
 * @param {Cluster} cluster
 * @returns {Element[]}
 */
export function createStatus(cluster) {
  const nodes = [...cluster.nodesByName.values()];
  const readyCount = nodes.filter((node) => node.isReady()).length;
  const statuses = new Set(
    cluster.replicaSets.map(
      (_, index) => cluster.findPrimary(index)?.getSeries("market_status")[0]?.[0] ?? "unavailable",
    ),
  );
  const isOpen = statuses.size === 1 && statuses.has("open");
  const exceptions = [...statuses].filter((status) => status !== "open").join(" and ");
  const marketText = isOpen ? "open" : `${statuses.size > 1 ? "partly " : ""}${exceptions}`;
  const tradingDay = String(cluster.topology?.trading_day).replace(/(....)(..)(..)/, "$1-$2-$3");
  return [
    createElement("span", { class: "muted" }, `Trading day ${tradingDay}`),
    createElement("span", { class: `badge ${isOpen ? "up" : "unready"}` }, `Market ${marketText}`),
    createElement(
      "span",
      { class: `badge ${readyCount === nodes.length ? "up" : "down"}` },
      `${readyCount} of ${nodes.length} nodes ready`,
    ),
  ];
}

/**
 * @param {Cluster} cluster
 * @returns {Element[]}
 */
export function createFigures(cluster) {
  const totals = computeTotals(cluster);
  return Object.entries({
    "Order messages/s": formatCount(totals.inputRate),
    "Busy replies/s": formatCount(totals.busyRate),
    "Save latency p99": formatDuration(totals.saveP99Us),
    "Feed staleness p99": formatDuration(totals.feedP99Us),
    "Trades today": formatCount(totals.tradeCount),
    "Resting orders": formatCount(totals.restingOrderCount),
    "Member connections": formatCount(totals.memberConnectionCount),
    Subscribers: formatCount(totals.subscriberCount),
  }).map(([label, value]) => createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)));
}

/**
 * @param {Cluster} cluster
 * @param {Totals[]} history
 * @returns {Element[]}
 */
export function createCharts(cluster, history) {
  const electionTimesMs = cluster.changes.filter((change) => change.state === "primary").map((change) => change.timeMs);
  /** @type {(label: string, color: string, key: keyof Totals) => import("./chart.js").Line} */
  const createLine = (label, color, key) => ({
    label,
    color,
    points: history.map((totals) => ({ timeMs: totals.timeMs, value: totals[key] })),
  });
  const rateLines = [createLine("saved", "green", "inputRate"), createLine("busy", "red", "busyRate")];
  const saveLines = [createLine("p99", "amber", "saveP99Us"), createLine("p50", "blue", "saveP50Us")];
  const feedLines = [createLine("p99", "amber", "feedP99Us"), createLine("p50", "blue", "feedP50Us")];
  return [
    createChart("Messages/s", rateLines, formatCompactCount, electionTimesMs),
    createChart("Save latency", saveLines, formatDuration, electionTimesMs),
    createChart("Feed staleness", feedLines, formatDuration, electionTimesMs),
  ];
}

/** @param {Cluster} cluster */
function computeTotals(cluster) {
  const gateways = cluster.getNodes("gateway");
  const publishers = cluster.getCurrentPublishers();
  const edgeNodes = cluster.getFeedTiers().at(-1) ?? [];
  const hasAllPartitions = publishers.length === cluster.replicaSets.length;
  const hasRates = gateways.some((node) => node.hasRates());
  return {
    timeMs: Date.now(),
    inputRate: hasRates ? sumValues(cluster.getPartitionRates("inputs")) : undefined,
    busyRate: hasRates ? sumValues(cluster.getPartitionRates("busy_replies")) : undefined,
    saveP50Us: findWorstLatencyUs(gateways, "partition", "p50_us"),
    saveP99Us: findWorstLatencyUs(gateways, "partition", "p99_us"),
    feedP50Us: findWorstLatencyUs(edgeNodes, "feed", "p50_us"),
    feedP99Us: findWorstLatencyUs(edgeNodes, "feed", "p99_us"),
    tradeCount: hasAllPartitions ? sumMetric(publishers, "day_trades") : undefined,
    restingOrderCount: hasAllPartitions ? sumMetric(publishers, "resting_orders") : undefined,
    memberConnectionCount: sumMetric(gateways, "member_connections"),
    subscriberCount: sumMetric(edgeNodes, "feed_connections"),
  };
}

/**
 * @param {ClusterNode[]} nodes
 * @param {string} metric
 * @returns {number}
 */
function sumMetric(nodes, metric) {
  return sumValues(nodes.map((node) => node.getValue(metric)));
}

/**
 * Percentiles of several nodes cannot be merged, so the console shows the highest.
 *
 * @param {ClusterNode[]} nodes
 * @param {string} stage
 * @param {keyof StageLatency} percentile
 * @returns {number | undefined}
 */
function findWorstLatencyUs(nodes, stage, percentile) {
  const values = nodes.flatMap((node) => node.getLatencyUs(stage, percentile) ?? []);
  return values.length === 0 ? undefined : Math.max(...values);
}
