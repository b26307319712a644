/** A role change causes an extra sample, which may follow the previous one too closely to give a rate. */
const MIN_RATE_WINDOW_MS = 500;

/** The latest known state of one node. */
export class ClusterNode {
  /** @type {SampleEvent | undefined} undefined while the node is down, and before its first event */
  sample;
  downCause = "";
  /** @type {SampleEvent | undefined} */
  #windowStart;
  /** @type {[start: SampleEvent, end: SampleEvent] | undefined} */
  #rateWindow;

  /** @param {NodeConfig} config */
  constructor(config) {
    this.config = config;
  }

  /** @param {SampleEvent | DownEvent} event */
  applyEvent(event) {
    this.sample = event.type === "sample" ? event : undefined;
    this.downCause = event.type === "down" ? event.cause : "";
    const start = this.#windowStart;
    if (event.type === "down" || start?.pid !== event.pid) {
      this.#windowStart = this.sample;
      this.#rateWindow = undefined;
    } else if (event.monotonic_ms - start.monotonic_ms >= MIN_RATE_WINDOW_MS) {
      this.#windowStart = event;
      this.#rateWindow = [start, event];
    }
  }

  /** @returns {string} the role of a ready node, or else "recovering", "unready", "down" or "unknown" */
  getState() {
    if (this.sample === undefined) {
      return this.downCause === "" ? "unknown" : "down";
    }
    return this.sample.ready || this.sample.role === "recovering" ? this.sample.role : "unready";
  }

  /** @returns {boolean} whether there have been two samples to derive rates from */
  hasRates() {
    return this.#rateWindow !== undefined;
  }

  /** @returns {boolean} */
  isReady() {
    return this.sample?.ready ?? false;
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
   * @param {string} counter
   * @param {string | number} label
   * @returns {number} the increase per second, or 0 if it is unknown
   */
  getRate(counter, label) {
    const [start, end] = this.#rateWindow ?? [];
    const startValue = start?.metrics[counter]?.[label];
    const endValue = end?.metrics[counter]?.[label];
    if (!start || !end || startValue === undefined || endValue === undefined || endValue < startValue) {
      return 0;
    }
    return (1000 * (endValue - startValue)) / (end.monotonic_ms - start.monotonic_ms);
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
