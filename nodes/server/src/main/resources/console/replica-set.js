/** @import { ClusterNode } from "./cluster-node.js" */
/** @import { DayEvents } from "./day-events.js" */

/** The three nodes of a partition or FIX shard. */
export class ReplicaSet {
  #dayEvents;

  /**
   * @param {number} index the partition or shard
   * @param {ClusterNode[]} nodes in the order of the cluster file
   * @param {DayEvents} dayEvents
   */
  constructor(index, nodes, dayEvents) {
    this.#dayEvents = dayEvents;
    this.index = index;
    this.nodes = nodes;
  }

  /**
   * A frozen primary's last sample still claims the role, so only the highest epoch counts.
   *
   * @returns {ClusterNode | undefined}
   */
  findPrimary() {
    const epoch = Math.max(...this.nodes.map((node) => node.getValue("epoch") ?? 0));
    return this.nodes.find((node) => node.sample?.role === "primary" && node.getValue("epoch") === epoch);
  }

  /**
   * Backups stay ready only briefly without a primary, so a set with a ready node and no primary is changing it.
   *
   * @returns {"healthy" | "maintenance" | "degraded" | "starting" | "unavailable" | "unknown" | "standby"}
   */
  getCondition() {
    if (this.nodes.some((node) => node.getState() === "unknown")) {
      return "unknown";
    }
    if (this.nodes.some((node) => node.sample?.role === "standby")) {
      return "standby";
    }
    const primary = this.findPrimary();
    const copyCount = primary?.getValue("journal_copies") ?? 0;
    const isServing = primary ? copyCount >= 2 : this.nodes.some((node) => node.getState() === "backup");
    if (!isServing) {
      return this.#isStarting() ? "starting" : "unavailable";
    }
    const unreadyNodes = this.nodes.filter((node) => !node.isReady());
    if (unreadyNodes.length === 0) {
      return primary && copyCount < this.nodes.length ? "degraded" : "healthy";
    }
    return unreadyNodes.every((node) => node.isInMaintenance()) ? "maintenance" : "degraded";
  }

  /** @returns {ClusterNode | undefined} the node that knows most of the replicated state, unless none has applied its journal */
  findStateSource() {
    const candidates = this.nodes.filter((node) => node.getSeries("market_status").length > 0);
    const primary = this.findPrimary();
    return candidates.find((node) => node === primary) ?? candidates.find((node) => node.isReady()) ?? candidates[0];
  }

  /**
   * @param {string} metric of the replicated state
   * @returns {string[]}
   */
  getStateLabels(metric) {
    return (this.findStateSource()?.getSeries(metric) ?? []).map(([label]) => label);
  }

  /** @returns {boolean} whether the set is waiting for its first primary of the day, with none of its nodes down */
  #isStarting() {
    const formerPrimaries = new Set(this.#dayEvents.getNewPrimaries().map((event) => event.node));
    return (
      this.#dayEvents.isStartOfDay() &&
      this.nodes.every((node) => node.getState() !== "down" && !formerPrimaries.has(node.config.name))
    );
  }
}
