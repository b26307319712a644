/** @typedef {{sample: SampleEvent, receivedMs: number}} Entry */
/** @typedef {{startMs: number, endMs: number}} TimeRange */

const RETENTION_MS = 15_000;

/**
 * One node's recent samples. Nodes sample at different moments, so sums over nodes interpolate each counter to a common
 * time range. A total then stays level while traffic moves from one node to another.
 */
export class SampleWindow {
  /** @type {Entry[]} oldest first */
  #entries = [];
  /** From the node's monotonic clock to the page's, by the sample that was delayed least. */
  #offsetMs = 0;

  /**
   * @param {SampleEvent} sample
   * @param {number} receivedMs
   */
  addSample(sample, receivedMs) {
    const retained = this.#entries.filter(
      (entry) => entry.sample.pid === sample.pid && entry.receivedMs > receivedMs - RETENTION_MS,
    );
    this.#entries = [...retained, { sample, receivedMs }];
    this.#offsetMs = Math.min(...this.#entries.map((entry) => entry.receivedMs - entry.sample.monotonic_ms));
  }

  /**
   * @param {string} counter
   * @param {string | number} label
   * @param {TimeRange} range
   * @param {boolean} hasEnded whether the counter has stood still since the last sample, rather than being unknown
   * @returns {number | undefined} the increase per second
   */
  getRate(counter, label, range, hasEnded) {
    let increase = 0;
    let coveredMs = 0;
    /** @type {{timeMs: number, value: number} | undefined} */
    let previous;
    for (const { sample } of this.#entries) {
      const value = sample.metrics[counter]?.[label];
      if (value !== undefined) {
        const timeMs = sample.monotonic_ms + this.#offsetMs;
        const overlapMs = Math.min(timeMs, range.endMs) - Math.max(previous?.timeMs ?? timeMs, range.startMs);
        if (previous !== undefined && overlapMs > 0 && value >= previous.value) {
          increase += ((value - previous.value) * overlapMs) / (timeMs - previous.timeMs);
          coveredMs += overlapMs;
        }
        previous = { timeMs, value };
      }
    }
    if (hasEnded) {
      return (1000 * increase) / (range.endMs - range.startMs);
    }
    return coveredMs > 0 ? (1000 * increase) / coveredMs : undefined;
  }

  /**
   * @param {number} startMs
   * @returns {SampleEvent[]} those taken after `startMs`
   */
  getSamplesSince(startMs) {
    return this.#entries
      .map((entry) => entry.sample)
      .filter((sample) => sample.monotonic_ms + this.#offsetMs > startMs);
  }
}
