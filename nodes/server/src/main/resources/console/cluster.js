import { getNowMs } from "./clock.js";
import { ClusterNode } from "./cluster-node.js";
import { DayEvents } from "./day-events.js";
import { ReplicaSet } from "./replica-set.js";

/** @import { TimeRange } from "./sample-window.js" */

/** The window of rates. */
export const SHORT_WINDOW_MS = 2000;
/** Every node's samples cover the time up to this long ago. */
const SAMPLE_INTERVAL_MS = 1000;
/** A gateway reports only this many of its highest rates. Equals ActivityMeter.TOP_COUNT. */
const MAX_RANKING_LENGTH = 100;

/** The state of all nodes as one event stream has reported it. */
export class Cluster {
  /** @type {TopologyEvent | undefined} */
  topology;
  /** @type {Map<string, ClusterNode>} */
  nodesByName = new Map();
  /** @type {ReplicaSet[]} */
  partitions = [];
  /** @type {ReplicaSet[]} */
  fixShards = [];
  dayEvents = new DayEvents();
  #createdMs = performance.now();

  /** @param {TopologyEvent} topology */
  applyTopology(topology) {
    const previousNodes = this.nodesByName;
    this.topology = topology;
    this.nodesByName = new Map();
    for (const config of topology.nodes) {
      const node = previousNodes.get(config.name) ?? new ClusterNode(config, this.dayEvents);
      node.config = config;
      this.nodesByName.set(config.name, node);
    }
    this.partitions = this.getGroups("replica").map((nodes, index) => new ReplicaSet(index, nodes, this.dayEvents));
    this.fixShards = this.getGroups("fix-gateway").map((nodes, index) => new ReplicaSet(index, nodes, this.dayEvents));
  }

  /**
   * @param {SampleEvent | DownEvent} event
   * @returns {boolean} whether the node's state has changed
   */
  applyNodeEvent(event) {
    const node = this.nodesByName.get(event.name);
    const previousState = node?.getState();
    node?.applyEvent(event);
    return node?.getState() !== previousState;
  }

  /** @returns {boolean} whether every node has sent a sample or is known to be down */
  isComplete() {
    return this.topology !== undefined && [...this.nodesByName.values()].every((node) => node.getState() !== "unknown");
  }

  /** @returns {boolean} whether every node has had the time for two samples, so that a sum of rates lacks none */
  hasRates() {
    return performance.now() - this.#createdMs > 2 * SAMPLE_INTERVAL_MS;
  }

  /**
   * @param {...NodeConfig["kind"]} kinds
   * @returns {ClusterNode[]}
   */
  getNodes(...kinds) {
    return [...this.nodesByName.values()].filter((node) => kinds.includes(node.config.kind));
  }

  /**
   * @param {NodeConfig["kind"]} kind
   * @returns {ClusterNode[][]} by ascending partition, shard or tier
   */
  getGroups(kind) {
    const nodes = this.getNodes(kind);
    const groups = [...new Set(nodes.map((node) => node.config.group))].sort((left, right) => left - right);
    return groups.map((group) => nodes.filter((node) => node.config.group === group));
  }

  /**
   * @param {string} gauge
   * @returns {Map<string, number>} the total over all nodes, by label
   */
  sumSeries(gauge) {
    const totals = new Map();
    for (const [label, value] of [...this.nodesByName.values()].flatMap((node) => node.getSeries(gauge))) {
      totals.set(label, (totals.get(label) ?? 0) + value);
    }
    return totals;
  }

  /**
   * @param {string} gauge of which each node reports only its highest values
   * @param {string} label
   * @returns {boolean} whether a node may have omitted `label`, which makes its total a lower bound
   */
  isSumIncomplete(gauge, label) {
    return [...this.nodesByName.values()].some(
      (node) => node.getValue(gauge, label) === undefined && node.getSeries(gauge).length >= MAX_RANKING_LENGTH,
    );
  }

  /**
   * @param {SampleEvent["role"]} role
   * @returns {boolean} whether any node has `role`
   */
  hasRole(role) {
    return [...this.nodesByName.values()].some((node) => node.sample?.role === role);
  }

  /** @returns {ClusterNode[]} one ready publisher for each partition that has one */
  getCurrentPublishers() {
    return this.getGroups("publisher").flatMap((nodes) => nodes.find((node) => node.isReady()) ?? []);
  }

  /** @returns {ClusterNode[][]} the publishers, then each tier of relays */
  getFeedTiers() {
    return [this.getNodes("publisher"), ...this.getGroups("relay")].filter((nodes) => nodes.length > 0);
  }

  /** @returns {boolean} whether subscribers have stale books. Staleness is sampled per update, so it misses those. */
  hasStaleBooks() {
    const edgeNodes = this.getFeedTiers().at(-1) ?? [];
    const unreadyNodes = edgeNodes.filter((node) => !node.isReady() && node.getState() !== "unknown");
    return (
      unreadyNodes.some((node) => node.getValue("feed_subscribers") && !node.isInMaintenance()) ||
      (unreadyNodes.length > 0 && unreadyNodes.length === edgeNodes.length)
    );
  }

  /** @returns {string[]} sorted */
  getHaltedSymbols() {
    return this.partitions.flatMap((partition) => partition.getStateLabels("symbol_halted")).sort();
  }

  /** @returns {string[]} sorted, including those in a volatility pause */
  getSymbolsAwaitingAuction() {
    return this.partitions.flatMap((partition) => partition.getStateLabels("symbol_awaiting_auction")).sort();
  }
}

/**
 * @param {number} durationMs
 * @returns {TimeRange} the latest one for which all nodes' rates are known
 */
export function getLatestRange(durationMs) {
  const endMs = getNowMs() - SAMPLE_INTERVAL_MS;
  return { startMs: endMs - durationMs, endMs };
}

/**
 * @param {(number | undefined)[]} values
 * @returns {number | undefined} the sum of the known values, unless none is known
 */
export function sumValues(values) {
  const known = values.filter((value) => value !== undefined);
  return known.length === 0 ? undefined : known.reduce((sum, value) => sum + value);
}

/**
 * @param {ClusterNode[]} nodes
 * @param {string} counter
 * @param {string | number} label
 * @param {TimeRange} range
 * @returns {number | undefined}
 */
export function sumRates(nodes, counter, label, range) {
  return sumValues(nodes.map((node) => node.getRate(counter, label, range)));
}
