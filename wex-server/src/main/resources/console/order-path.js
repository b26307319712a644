// The map of gateways and partitions.

import { describeState, sumValues } from "./cluster.js";
import { createElement } from "./dom.js";
import { formatBytes, formatCompactCount, formatCount, formatDuration } from "./format.js";

/** @import { Cluster } from "./cluster.js" */
/** @import { ClusterNode } from "./cluster-node.js" */

const MAX_LABELED_GATEWAY_COUNT = 16;

/**
 * @param {Cluster} cluster
 * @returns {Element[]}
 */
export function createGateways(cluster) {
  const gateways = cluster.getNodes("gateway", "fix-gateway");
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
export function createPartitions(cluster) {
  const inputRates = cluster.getPartitionRates("inputs");
  const busyRates = cluster.getPartitionRates("busy_replies");
  return cluster.replicaSets.map((replicas, partition) => {
    const primary = cluster.findPrimary(partition);
    const condition = replicas.every((replica) => replica.isReady()) ? "healthy" : "degraded";
    const summary = primary
      ? `epoch ${primary.getValue("epoch")} · ${primary.getValue("journal_copies")} of 3 copies`
      : "no primary";
    const busyText = busyRates[partition] ? `${formatCount(busyRates[partition])} busy/s` : "";
    return createElement(
      "article",
      { id: `partition-${partition}`, class: `partition ${primary ? condition : "unavailable"}` },
      createElement(
        "h3",
        {},
        `Partition ${partition}`,
        createElement("small", {}, summary),
        createElement("b", { class: "red" }, busyText),
        createElement("b", {}, `${formatCount(inputRates[partition])}/s`),
      ),
      ...replicas.map((replica, index) => createReplica(replica, index, primary)),
    );
  });
}

/**
 * @param {ClusterNode} node
 * @returns {string}
 */
export function formatTooltip(node) {
  return `${describeState(node)}\nhost ${node.config.host}\nfree disk ${formatBytes(node.getValue("disk_free_bytes"))}`;
}

/**
 * @param {ClusterNode} node
 * @returns {string}
 */
function describeGateway(node) {
  const rates = node.getSeries("inputs").map(([partition]) => node.getRate("inputs", partition));
  return node.getState() === "up" ? `${formatCompactCount(Math.round(sumValues(rates)))}/s` : node.getState();
}

/**
 * @param {ClusterNode} replica
 * @param {number} index in its replica set
 * @param {ClusterNode | undefined} primary
 * @returns {Element}
 */
function createReplica(replica, index, primary) {
  const state = replica.getState() === "primary" && replica !== primary ? "superseded" : replica.getState();
  const detail =
    replica === primary
      ? `match ${formatDuration(replica.getLatencyUs("match", "p99_us"))}`
      : `lag ${formatBytes(primary?.getValue("backup_lag_bytes", index))}`;
  return createElement(
    "div",
    { class: `replica ${state}`, title: formatTooltip(replica) },
    createElement("b", {}, state),
    createElement("span", { class: "name" }, replica.config.name),
    createElement("span", { class: "muted" }, detail),
  );
}
