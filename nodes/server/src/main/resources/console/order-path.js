// The map of gateways, partitions and FIX shards.

import { getLatestRange, SHORT_WINDOW_MS, sumRates, sumValues } from "./cluster.js";
import { createElement } from "./dom.js";
import { formatBytes, formatCompactCount, formatCount, formatDuration, formatQuantity } from "./format.js";

/** @import { Cluster } from "./cluster.js" */
/** @import { ClusterNode } from "./cluster-node.js" */
/** @import { ReplicaSet } from "./replica-set.js" */

const MAX_LABELED_GATEWAY_COUNT = 16;
const SUMMARY_SYMBOL_COUNT = 4;

/**
 * @param {Cluster} cluster
 * @returns {Element[]}
 */
export function createGateways(cluster) {
  const gateways = cluster.getNodes("gateway");
  return gateways.map((node) => {
    const isLabeled = gateways.length <= MAX_LABELED_GATEWAY_COUNT || !node.isReady();
    const content = isLabeled ? [node.config.name, createElement("b", {}, describeGateway(node))] : [];
    return createElement("span", { class: `gateway ${node.getState()}`, title: formatTooltip(node) }, ...content);
  });
}

/**
 * @param {Cluster} cluster
 * @returns {Element[]}
 */
export function createReplicaSets(cluster) {
  const gateways = cluster.getNodes("gateway");
  const range = getLatestRange(SHORT_WINDOW_MS);
  const partitions = cluster.partitions.map((partition) =>
    createCard(partition, {
      id: `partition-${partition.index}`,
      title: `Partition ${partition.index}`,
      rate: sumRates(gateways, "answers", partition.index, range),
      busyRate: sumRates(gateways, "busy_replies", partition.index, range),
      footer: createSymbolList(cluster.topology?.symbols[partition.index] ?? []),
    }),
  );
  const fixShards = cluster.fixShards.map((shard) => {
    const sessionCount = sumValues(shard.nodes.map((node) => node.getValue("fix_sessions")));
    return createCard(shard, {
      id: `fix-shard-${shard.index}`,
      title: `FIX shard ${shard.index}`,
      rate: sumRates(shard.nodes, "fix_received_messages", "", range),
      busyRate: sumRates(shard.nodes, "fix_busy_replies", "", range),
      footer: createElement("p", { class: "muted" }, formatQuantity(sessionCount ?? 0, "session")),
    });
  });
  return [...partitions, ...fixShards];
}

/**
 * @param {ClusterNode} node
 * @returns {string}
 */
export function formatTooltip(node) {
  return [
    `${node.config.name} is ${node.getState()}${node.getState() === "down" ? `: ${node.downCause}` : ""}`,
    `host ${node.config.host}`,
    `free disk ${formatBytes(node.getValue("disk_free_bytes"))}`,
  ].join("\n");
}

/**
 * @param {ClusterNode} node
 * @returns {string}
 */
function describeGateway(node) {
  const rate = node.getRate("requests", "", getLatestRange(SHORT_WINDOW_MS));
  if (rate === undefined || !["up", "partial"].includes(node.getState())) {
    return node.getState();
  }
  return `${formatCompactCount(Math.round(rate))}/s${node.isReady() ? "" : " · partial"}`;
}

/**
 * @param {ReplicaSet} set
 * @param {{id: string, title: string, rate: number | undefined, busyRate: number | undefined, footer: Element}} card
 * @returns {Element}
 */
function createCard(set, { id, title, rate, busyRate, footer }) {
  const primary = set.findPrimary();
  const summary = primary
    ? `epoch ${primary.getValue("epoch")} · ${primary.getValue("journal_copies")} of 3 copies`
    : set.getCondition() === "standby"
      ? "standby"
      : "no primary";
  return createElement(
    "article",
    { id, class: `partition ${set.getCondition()}` },
    createElement(
      "h3",
      {},
      title,
      createElement("small", {}, summary),
      createElement("b", { class: "red" }, busyRate ? `${formatCount(Math.ceil(busyRate))} busy/s` : ""),
      createElement("b", {}, `${formatCount(rate)}/s`),
    ),
    ...set.nodes.map((node, index) => createReplica(node, index, primary)),
    footer,
  );
}

/**
 * @param {string[]} symbols the heaviest first
 * @returns {Element}
 */
function createSymbolList(symbols) {
  const heaviest = symbols.slice(0, SUMMARY_SYMBOL_COUNT).join(", ");
  const summary = `${formatQuantity(symbols.length, "symbol")}: ${heaviest}${symbols.length > SUMMARY_SYMBOL_COUNT ? ", …" : ""}`;
  return createElement(
    "details",
    { class: "muted" },
    createElement("summary", {}, summary),
    createElement("p", {}, [...symbols].sort().join(" ")),
  );
}

/**
 * @param {ClusterNode} replica
 * @param {number} index in its replica set
 * @param {ClusterNode | undefined} primary
 * @returns {Element}
 */
function createReplica(replica, index, primary) {
  const state = replica.getState() === "primary" && replica !== primary ? "superseded" : replica.getState();
  const stage = replica.config.kind === "replica" ? "match" : "replication";
  // A replica that is not ready may have lost what it had at its last heartbeat.
  const lagLabel = replica.isReady() ? "lag" : "lag ≥";
  const standbyLagSeconds = replica.getValue("standby_lag_seconds");
  const activeDetail =
    replica === primary
      ? `${stage === "match" ? "match" : "save"} ${formatDuration(replica.getLatencyUs(stage, "p99_us"))}`
      : `${lagLabel} ${formatBytes(primary?.getValue("backup_lag_bytes", index))}`;
  const detail = standbyLagSeconds === undefined ? activeDetail : `lag ${formatDuration(standbyLagSeconds * 1e6)}`;
  return createElement(
    "div",
    { class: `replica ${state}`, title: formatTooltip(replica) },
    createElement("b", {}, state),
    createElement("span", { class: "name" }, replica.config.name),
    createElement("span", { class: "muted" }, detail),
  );
}
