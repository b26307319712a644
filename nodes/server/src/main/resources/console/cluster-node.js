import { getNowMs } from "./clock.js";
import { SampleWindow } from "./sample-window.js";

/** @import { DayEvents } from "./day-events.js" */

/** The states that an operator has asked for. */
const PLANNED_STATES = new Set(["drained", "stopped", "starting"]);

/** The latest known state of one node. */
export class ClusterNode {
  /** @type {SampleEvent | undefined} undefined while the node is down, and before its first event */
  sample;
  downCause = "";
  window = new SampleWindow();
  #dayEvents;
  #isRunning = false;
  /** @type {DayEvent | undefined} the node's last lifecycle event when it was last reported as down */
  #lifecycleEventWhenDown;

  /**
   * @param {NodeConfig} config
   * @param {DayEvents} dayEvents
   */
  constructor(config, dayEvents) {
    this.config = config;
    this.#dayEvents = dayEvents;
  }

  /** @param {SampleEvent | DownEvent} event */
  applyEvent(event) {
    this.sample = event.type === "sample" ? event : undefined;
    this.downCause = event.type === "down" ? event.cause : "";
    this.#isRunning = event.type === "sample" || event.running;
    this.#lifecycleEventWhenDown = this.#dayEvents.findLifecycleEvent(event.name);
    if (event.type === "sample" && (this.config.kind === "gateway" || this.config.kind === "fix-gateway")) {
      this.window.addSample(event, getNowMs());
    }
  }

  /** @returns {string} the role of a ready node, one of the planned states, "recovering", "partial", "unready", "down" or "unknown" */
  getState() {
    if (this.sample === undefined) {
      return this.downCause === "" ? "unknown" : this.#explainAbsence();
    }
    if (this.sample.ready) {
      return this.sample.role;
    }
    if (this.getValue("draining")) {
      return "drained";
    }
    // A gateway that lacks one partition is not ready, but still serves the others.
    if (this.config.kind === "gateway" && this.getValue("member_connections") !== undefined) {
      return "partial";
    }
    return this.sample.role === "recovering" ? "recovering" : "unready";
  }

  /** @returns {string} the state of a node that has been reported as down. Its start is known before its first sample. */
  #explainAbsence() {
    const event = this.#dayEvents.findLifecycleEvent(this.config.name);
    const hasStarted = event?.kind === "start" && (this.#isRunning || event !== this.#lifecycleEventWhenDown);
    return hasStarted ? "recovering" : this.#dayEvents.explainAbsence(this.config.name, this.#isRunning);
  }

  /** @returns {boolean} */
  isReady() {
    return this.sample?.ready ?? false;
  }

  /** @returns {boolean} whether the node is out of service on purpose */
  isInMaintenance() {
    return PLANNED_STATES.has(this.getState());
  }

  /**
   * @param {string} metric
   * @param {string | number} label
   * @returns {number | undefined}
   */
  getValue(metric, label = "") {
    return this.sample?.metrics[metric]?.[label];
  }

  /**
   * @param {string} metric
   * @returns {[label: string, value: number][]}
   */
  getSeries(metric) {
    return Object.entries(this.sample?.metrics[metric] ?? {});
  }

  /**
   * @param {string} counter of a gateway or FIX gateway
   * @param {string | number} label
   * @param {import("./sample-window.js").TimeRange} range
   * @returns {number | undefined} the increase per second
   */
  getRate(counter, label, range) {
    return this.window.getRate(counter, label, range, this.downCause !== "");
  }

  /**
   * @param {string} stage
   * @param {keyof StageLatency} percentile
   * @returns {number | undefined}
   */
  getLatencyUs(stage, percentile) {
    return this.sample?.latencies[stage]?.[percentile];
  }
}
