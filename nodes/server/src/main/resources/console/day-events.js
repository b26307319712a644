import { formatTime, getNowMs } from "./clock.js";
import { createElement } from "./dom.js";

/** The events after which a node runs, drains, or does not run. */
const LIFECYCLE_KINDS = new Set(["start", "drain", "stop", "down"]);
const NEW_PRIMARY_KINDS = new Set(["failover", "handover", "cold-election"]);
/** How long after the day's start, or an addition, a node without an event or a set without a primary is starting. */
const START_TIMEOUT_MS = 30_000;

/** The history of the trading day, as the cluster has recorded it. */
export class DayEvents {
  /** @type {DayEvent[]} */
  #events = [];
  /** @type {Map<string, Element | undefined>} a row is created when it is first shown */
  #rowsById = new Map();
  /** @type {Map<string, DayEvent>} */
  #lifecycleEventsByNode = new Map();
  /** @type {Map<string, number>} by node */
  #additionTimesMs = new Map();
  /** @type {number[]} */
  #breakTimesMs = [];
  #firstTimeMs = Number.POSITIVE_INFINITY;

  /** @param {DayEvent} event */
  addEvent(event) {
    if (this.#rowsById.has(event.id)) {
      return;
    }
    this.#rowsById.set(event.id, undefined);
    this.#events.push(event);
    this.#firstTimeMs = Math.min(this.#firstTimeMs, event.time_ms);
    if (event.kind === "addition") {
      this.#additionTimesMs.set(event.node, event.time_ms);
    }
    if (event.kind === "command" && event.text.startsWith("break-trade")) {
      this.#breakTimesMs.push(event.time_ms);
    }
    const previous = this.#lifecycleEventsByNode.get(event.node);
    if (LIFECYCLE_KINDS.has(event.kind) && (previous === undefined || compareEvents(previous, event) < 0)) {
      this.#lifecycleEventsByNode.set(event.node, event);
    }
  }

  /** @returns {number} */
  getCount() {
    return this.#events.length;
  }

  /**
   * @param {string} node
   * @returns {DayEvent | undefined} the node's last start, drain, stop or failure
   */
  findLifecycleEvent(node) {
    return this.#lifecycleEventsByNode.get(node);
  }

  /**
   * @param {string} node
   * @param {boolean} isRunning whether its process runs
   * @returns {"stopped" | "starting" | "down"} the state of a node that does not answer
   */
  explainAbsence(node, isRunning) {
    const event = this.findLifecycleEvent(node);
    if (event === undefined) {
      const isNew = getNowMs() - (this.#additionTimesMs.get(node) ?? 0) < START_TIMEOUT_MS;
      return isNew || (isRunning && this.isStartOfDay()) ? "starting" : "down";
    }
    return event.kind === "stop" ? "stopped" : "down";
  }

  /** @returns {boolean} */
  isStartOfDay() {
    return this.#events.length > 0 && getNowMs() - this.#firstTimeMs < START_TIMEOUT_MS;
  }

  /**
   * @param {import("./sample-window.js").TimeRange} range of journal timestamps, with both ends included
   * @returns {boolean} whether a trade of any symbol was broken in `range`
   */
  hasTradeBreak({ startMs, endMs }) {
    return this.#breakTimesMs.some((timeMs) => startMs <= timeMs && timeMs <= endMs);
  }

  /** @returns {DayEvent[]} */
  getNewPrimaries() {
    return this.#events.filter((event) => NEW_PRIMARY_KINDS.has(event.kind));
  }

  /** @returns {Element[]} the newest first */
  getRows() {
    return this.#events
      .sort((left, right) => compareEvents(right, left))
      .map((event) => {
        const row = this.#rowsById.get(event.id) ?? createRow(event);
        this.#rowsById.set(event.id, row);
        return row;
      });
  }
}

/**
 * @param {DayEvent} left
 * @param {DayEvent} right
 * @returns {number}
 */
function compareEvents(left, right) {
  return left.time_ms - right.time_ms || (left.id < right.id ? -1 : 1);
}

/**
 * @param {DayEvent} event
 * @returns {Element}
 */
function createRow(event) {
  const label = NEW_PRIMARY_KINDS.has(event.kind) ? `${event.cause} ${event.kind}:` : `${event.cause}:`;
  return createElement(
    "li",
    { class: event.cause },
    createElement("time", { datetime: new Date(event.time_ms).toISOString() }, formatTime(event.time_ms)),
    createElement("span", {}, createElement("b", {}, event.cause === "routine" ? "" : label), ` ${event.text}`),
  );
}
