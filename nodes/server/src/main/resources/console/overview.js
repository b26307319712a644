// The cluster's totals: the row of figures, and their charts.

import { createChart, HISTORY_MS } from "./chart.js";
import { getNowMs } from "./clock.js";
import { getLatestRange, SHORT_WINDOW_MS, sumRates, sumValues } from "./cluster.js";
import { createElement } from "./dom.js";
import { formatCompactCount, formatCount, formatDuration, formatShare } from "./format.js";

/** @import { Cluster } from "./cluster.js" */
/** @import { ClusterNode } from "./cluster-node.js" */
/** @typedef {ReturnType<typeof computeTotals>} Totals */

/** Long enough that a stall which recurs every few seconds is always part of the figures. */
const LONG_WINDOW_MS = 10_000;

/**
 * @param {Totals[]} history
 * @param {Cluster} cluster
 * @returns {Totals[]} `history` with the current totals, and without those that no chart shows any more
 */
export function extendHistory(history, cluster) {
  const retained = history.filter((totals) => totals.timeMs > getNowMs() - HISTORY_MS);
  return [...retained, computeTotals(cluster, SHORT_WINDOW_MS)];
}

/**
 * @param {Cluster} cluster
 * @returns {Element[]}
 */
export function createFigures(cluster) {
  const current = computeTotals(cluster, SHORT_WINDOW_MS);
  const recent = computeTotals(cluster, LONG_WINDOW_MS);
  const windowText = `last ${LONG_WINDOW_MS / 1000} s`;
  const publishers = cluster.getCurrentPublishers();
  const allPublishers = publishers.length === cluster.partitions.length ? publishers : [];
  const busyShare = recent.requestRate ? (recent.busyRate ?? 0) / recent.requestRate : undefined;
  const fixSessionCount = sumMetric(cluster.getNodes("fix-gateway"), "fix_sessions");
  return [
    createFigure("Order messages/s", formatCount(current.requestRate), "enter, replace, cancel"),
    createFigure("Busy replies", formatShare(busyShare), `${formatCount(recent.busyRate)}/s, ${windowText}`),
    createFigure("Order latency p99", formatDuration(recent.orderP99Us), `not busy, ${windowText}`),
    createFigure(
      "Feed staleness p99",
      cluster.hasStaleBooks() ? "stale" : formatDuration(current.feedP99Us),
      "worst relay",
    ),
    createFigure("Trades today", formatCount(sumMetric(allPublishers, "day_trades")), ""),
    createFigure("Resting orders", formatCount(sumMetric(allPublishers, "resting_orders")), ""),
    createFigure(
      "Member connections",
      formatCount(sumValues([sumMetric(cluster.getNodes("gateway"), "native_connections"), fixSessionCount])),
      cluster.fixShards.length > 0 ? `FIX sessions: ${formatCount(fixSessionCount)}` : "",
    ),
    createFigure("Subscribers", formatCount(sumMetric(cluster.getNodes("publisher", "relay"), "feed_subscribers")), ""),
  ];
}

/**
 * @param {Cluster} cluster
 * @param {Totals[]} history
 * @param {number} width of one chart
 * @returns {Element[]}
 */
export function createCharts(cluster, history, width) {
  const markers = cluster.dayEvents.getNewPrimaries();
  /** @type {(label: string, color: string, key: keyof Totals) => import("./chart.js").Line} */
  const createLine = (label, color, key) => ({
    label,
    color,
    points: history.map((totals) => ({ timeMs: totals.timeMs, value: totals[key] })),
  });
  const rateLines = [createLine("all", "green", "requestRate"), createLine("busy", "red", "busyRate")];
  const orderLines = [createLine("p99", "amber", "orderP99Us"), createLine("p50", "blue", "orderP50Us")];
  const feedLines = [createLine("p99", "amber", "feedP99Us"), createLine("p50", "blue", "feedP50Us")];
  return [
    createChart("Messages/s", rateLines, formatCompactCount, markers, width),
    createChart("Order latency", orderLines, formatDuration, markers, width),
    createChart("Feed staleness", feedLines, formatDuration, markers, width),
  ];
}

/**
 * @param {string} label
 * @param {string} value
 * @param {string} detail
 * @returns {Element}
 */
function createFigure(label, value, detail) {
  return createElement(
    "div",
    {},
    createElement("dt", {}, label),
    createElement("dd", {}, value),
    createElement("dd", { class: "muted" }, detail),
  );
}

/**
 * @param {Cluster} cluster
 * @param {number} windowMs
 */
function computeTotals(cluster, windowMs) {
  const range = getLatestRange(windowMs);
  const gateways = cluster.getNodes("gateway");
  const edgeNodes = cluster.hasStaleBooks() ? [] : (cluster.getFeedTiers().at(-1) ?? []);
  // An order that a FIX gateway refuses reaches no gateway.
  const fixBusyRate = sumRates(cluster.getNodes("fix-gateway"), "fix_local_busy_replies", "", range);
  const busyRates = cluster.partitions.map((partition) => sumRates(gateways, "busy_replies", partition.index, range));
  const orderLatencies = mergeOrderLatencies(gateways, getNowMs() - windowMs);
  return {
    timeMs: (range.startMs + range.endMs) / 2,
    requestRate: cluster.hasRates() ? sumValues([sumRates(gateways, "requests", "", range), fixBusyRate]) : undefined,
    busyRate: cluster.hasRates() ? sumValues([...busyRates, fixBusyRate]) : undefined,
    orderP50Us: findPercentile(orderLatencies, 0.5),
    orderP99Us: findPercentile(orderLatencies, 0.99),
    feedP50Us: findWorstLatencyUs(edgeNodes, "feed", "p50_us"),
    feedP99Us: findWorstLatencyUs(edgeNodes, "feed", "p99_us"),
  };
}

/**
 * @param {ClusterNode[]} nodes
 * @param {string} metric
 * @returns {number | undefined}
 */
function sumMetric(nodes, metric) {
  return sumValues(nodes.map((node) => node.getValue(metric)));
}

/**
 * @param {ClusterNode[]} gateways
 * @param {number} startMs
 * @returns {[latencyUs: number, count: number][]} by ascending latency
 */
function mergeOrderLatencies(gateways, startMs) {
  /** @type {Map<number, number>} */
  const countsByLatencyUs = new Map();
  for (const sample of gateways.flatMap((node) => node.window.getSamplesSince(startMs))) {
    for (const [latencyUs, count] of Object.entries(sample.order_latency_counts)) {
      countsByLatencyUs.set(Number(latencyUs), (countsByLatencyUs.get(Number(latencyUs)) ?? 0) + count);
    }
  }
  return [...countsByLatencyUs].sort(([left], [right]) => left - right);
}

/**
 * @param {[value: number, count: number][]} counts by ascending value
 * @param {number} fraction
 * @returns {number | undefined}
 */
function findPercentile(counts, fraction) {
  let remainingCount = fraction * (sumValues(counts.map(([, count]) => count)) ?? 0);
  for (const [value, count] of counts) {
    remainingCount -= count;
    if (remainingCount <= 0) {
      return value;
    }
  }
  return undefined;
}

/**
 * @param {ClusterNode[]} nodes
 * @param {string} stage
 * @param {keyof StageLatency} percentile
 * @returns {number | undefined}
 */
function findWorstLatencyUs(nodes, stage, percentile) {
  const values = nodes.flatMap((node) => node.getLatencyUs(stage, percentile) ?? []);
  return values.length === 0 ? undefined : Math.max(...values);
}
