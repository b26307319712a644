import { ClusterNode } from "./cluster-node.js";

/** @typedef {{timeMs: number, state: string, text: string}} Change */

const MAX_CHANGE_COUNT = 200;

/** The state of all nodes, and the figures that combine several of them. */
export class Cluster {
  /** @type {TopologyEvent | undefined} */
  topology;
  /** @type {Map<string, ClusterNode>} */
  nodesByName = new Map();
  /** @type {ClusterNode[][]} by partition, in the order of the cluster file */
  replicaSets = [];
  /** @type {Change[]} newest first */
  changes = [];

  /** @param {TopologyEvent} topology */
  applyTopology(topology) {
    const previousNodes = this.nodesByName;
    this.topology = topology;
    this.nodesByName = new Map();
    this.replicaSets = [];
    for (const config of topology.nodes) {
      const node = previousNodes.get(config.name) ?? new ClusterNode(config);
      node.config = config;
      this.nodesByName.set(config.name, node);
      if (config.kind === "replica") {
        this.replicaSets[config.partition] = [...(this.replicaSets[config.partition] ?? []), node];
      }
    }
  }

  /**
   * @param {SampleEvent | DownEvent} event
   * @returns {boolean} whether the node's state has changed
   */
  applyNodeEvent(event) {
    const node = this.nodesByName.get(event.name);
    if (node === undefined) {
      return false;
    }
    const previousState = node.getState();
    node.applyEvent(event);
    const state = node.getState();
    if (state !== previousState && (previousState !== "unknown" || !node.isReady())) {
      const change = { timeMs: Date.now(), state, text: describeState(node) };
      this.changes = [change, ...this.changes].slice(0, MAX_CHANGE_COUNT);
    }
    return state !== previousState;
  }

  /**
   * @param {...NodeConfig["kind"]} kinds
   * @returns {ClusterNode[]}
   */
  getNodes(...kinds) {
    return [...this.nodesByName.values()].filter((node) => kinds.includes(node.config.kind));
  }

  /**
   * A frozen primary's last sample still claims the role, so only the highest epoch counts.
   *
   * @param {number} partition
   * @returns {ClusterNode | undefined}
   */
  findPrimary(partition) {
    const replicas = this.replicaSets[partition] ?? [];
    const epoch = Math.max(...replicas.map((replica) => replica.getValue("epoch") ?? 0));
    return replicas.find((replica) => replica.sample?.role === "primary" && replica.getValue("epoch") === epoch);
  }

  /** @returns {ClusterNode[]} one ready publisher for each partition that has one */
  getCurrentPublishers() {
    const publishers = this.getNodes("publisher").filter((node) => node.isReady());
    return [...new Map(publishers.map((node) => [node.config.partition, node])).values()];
  }

  /** @returns {ClusterNode[][]} the publishers, then each tier of relays */
  getFeedTiers() {
    const nodes = this.getNodes("publisher", "relay");
    const tiers = [...new Set(nodes.map((node) => node.config.tier))].sort((left, right) => left - right);
    return tiers.map((tier) => nodes.filter((node) => node.config.tier === tier));
  }

  /**
   * @param {string} counter a gateway's counter with a partition label
   * @returns {number[]} by partition, the rate over all gateways
   */
  getPartitionRates(counter) {
    const gateways = this.getNodes("gateway");
    return this.replicaSets.map((_, partition) => sumValues(gateways.map((node) => node.getRate(counter, partition))));
  }
}

/**
 * @param {(number | undefined)[]} values
 * @returns {number}
 */
export function sumValues(values) {
  return values.map((value) => value ?? 0).reduce((sum, value) => sum + value, 0);
}

/**
 * @param {ClusterNode} node
 * @returns {string}
 */
export function describeState(node) {
  const state = node.getState();
  const epoch = state === "primary" ? node.getValue("epoch") : undefined;
  const text = `${node.config.name} is ${state}${epoch === undefined ? "" : ` in epoch ${epoch}`}`;
  return state === "down" ? `${text}: ${node.downCause}` : text;
}
