// The cluster's time and time zone, which need not be those of the browser.

let offsetMs = 0;
let timeFormat = createTimeFormat("UTC");

/** @param {number} serverTimeMs since 1970 */
export function synchronizeClock(serverTimeMs) {
  offsetMs = serverTimeMs - Date.now();
}

/** @returns {number} since 1970, on the clock of the serving node */
export function getNowMs() {
  return Date.now() + offsetMs;
}

/** @param {string} timeZone an IANA name */
export function setTimeZone(timeZone) {
  try {
    timeFormat = createTimeFormat(timeZone);
  } catch {
    // Browsers lack some of Java's zones. Every time names its zone, so it is still correct.
    timeFormat = createTimeFormat("UTC");
  }
}

/**
 * @param {number} timeMs since 1970
 * @returns {string} such as "09:30:00 EST"
 */
export function formatTime(timeMs) {
  return timeFormat.format(timeMs);
}

/**
 * @param {string} timeZone
 * @returns {Intl.DateTimeFormat}
 */
function createTimeFormat(timeZone) {
  return new Intl.DateTimeFormat("en-US", { timeZone, timeStyle: "long", hourCycle: "h23" });
}
