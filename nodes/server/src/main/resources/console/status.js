// The header's badges. They are green only while members can trade everything.

import { formatTime, getNowMs } from "./clock.js";
import { sumValues } from "./cluster.js";
import { createElement } from "./dom.js";
import { formatDuration, formatQuantity } from "./format.js";

/** @import { Cluster } from "./cluster.js" */
/** @typedef {[color: string, text: string]} Badge */

/** As in the alert WexStandbyLagging. */
const MAX_STANDBY_LAG_SECONDS = 5;

/**
 * @param {Cluster} cluster
 * @returns {Element[]}
 */
export function createStatus(cluster) {
  const tradingDay = String(cluster.topology?.trading_day).replace(/(....)(..)(..)/, "$1-$2-$3");
  /** @type {Badge[]} */
  const badges = cluster.isComplete()
    ? [...describeSite(cluster), describeNodes(cluster)]
    : [["muted", "Waiting for the nodes"]];
  return [
    createElement("span", { class: "muted" }, `Trading day ${tradingDay} · ${formatTime(getNowMs())}`),
    ...badges.map(([color, text]) => createElement("span", { class: `badge ${color}` }, text)),
  ];
}

/**
 * @param {Cluster} cluster
 * @returns {Badge[]}
 */
function describeSite(cluster) {
  if (cluster.hasRole("fenced")) {
    return [["red", "Fenced site: a promotion is unfinished"]];
  }
  if (!cluster.hasRole("standby")) {
    return [
      describeMarket(cluster),
      ...describeHalts(cluster),
      ...describeFixShards(cluster),
      ...describeStandby(cluster),
    ];
  }
  // A promotion resumes each set from its most advanced replica.
  const lagSeconds = Math.max(
    ...[...cluster.partitions, ...cluster.fixShards].map((set) =>
      Math.min(...set.nodes.map((node) => node.getValue("standby_lag_seconds") ?? Infinity)),
    ),
  );
  const lag = Number.isFinite(lagSeconds) ? formatDuration(lagSeconds * 1e6) : "unknown";
  return [[lagSeconds < MAX_STANDBY_LAG_SECONDS ? "blue" : "red", `Standby site, lag ${lag}`]];
}

/**
 * @param {Cluster} cluster
 * @returns {Badge}
 */
function describeMarket(cluster) {
  const statuses = new Set(cluster.partitions.map(getMarketStatus));
  const exceptions = [...statuses].filter((status) => status !== "open");
  const isPlanned = exceptions.every((status) => ["closed", "pre-open", "starting"].includes(status));
  // A gateway that lacks one partition is not ready, but still serves the others.
  const hasGateway = cluster
    .getNodes("gateway")
    .some((node) => node.getValue("member_connections") !== undefined && !node.getValue("draining"));
  if (!hasGateway && (statuses.has("open") || statuses.has("pre-open") || !isPlanned)) {
    return ["red", "Market unreachable: no gateway"];
  }
  if (exceptions.length === 0) {
    return ["green", "Market open"];
  }
  const text = `Market ${statuses.has("open") ? "partly " : ""}${exceptions.join(" and ")}`;
  return [isPlanned ? "violet" : statuses.has("unavailable") ? "red" : "amber", text];
}

/**
 * @param {import("./replica-set.js").ReplicaSet} partition
 * @returns {string}
 */
function getMarketStatus(partition) {
  const condition = partition.getCondition();
  const isServing = condition !== "unavailable" && condition !== "starting";
  return isServing ? (partition.getStateLabels("market_status")[0] ?? "unknown") : condition;
}

/**
 * @param {Cluster} cluster
 * @returns {Badge[]}
 */
function describeHalts(cluster) {
  return Object.entries({
    halted: cluster.getHaltedSymbols().length,
    "paused until an auction": cluster.getSymbolsAwaitingAuction().length,
  })
    .filter(([, symbolCount]) => symbolCount > 0)
    .map(([state, symbolCount]) => ["amber", `${formatQuantity(symbolCount, "symbol")} ${state}`]);
}

/**
 * @param {Cluster} cluster an active site
 * @returns {Badge[]} a warning if no replica of some partition reaches a standby replica of that partition
 */
function describeStandby(cluster) {
  const indexes = cluster.partitions
    .filter(({ nodes }) => sumValues(nodes.map((node) => node.getValue("other_site_reachable_replicas"))) === 0)
    .map(({ index }) => index);
  const scope = indexes.length === cluster.partitions.length ? "" : ` in partition ${indexes.join(", ")}`;
  return indexes.length === 0 ? [] : [["red", `Standby site unreachable${scope}`]];
}

/**
 * @param {Cluster} cluster
 * @returns {Badge[]}
 */
function describeFixShards(cluster) {
  return cluster.fixShards
    .filter((shard) => shard.getCondition() === "unavailable")
    .map((shard) => ["red", `FIX shard ${shard.index} unavailable`]);
}

/**
 * @param {Cluster} cluster
 * @returns {Badge}
 */
function describeNodes(cluster) {
  const nodes = [...cluster.nodesByName.values()];
  const unreadyNodes = nodes.filter((node) => !node.isReady());
  const text = `${nodes.length - unreadyNodes.length} of ${nodes.length} nodes ready`;
  if (unreadyNodes.length === 0) {
    return ["green", text];
  }
  if (unreadyNodes.every((node) => node.isInMaintenance())) {
    return ["violet", `${text}, ${unreadyNodes.length} in maintenance`];
  }
  return [unreadyNodes.some((node) => node.getState() === "down") ? "red" : "amber", text];
}
