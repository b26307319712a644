const NO_VALUE = "–";
const COUNT_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const COMPACT_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const SHARE_FORMAT = new Intl.NumberFormat("en-US", { style: "percent", maximumSignificantDigits: 2 });

/**
 * @param {number | undefined} count
 * @returns {string}
 */
export function formatCount(count) {
  return count === undefined ? NO_VALUE : COUNT_FORMAT.format(count);
}

/**
 * @param {number | undefined} sum
 * @param {boolean} isLowerBound
 * @returns {string}
 */
export function formatSum(sum, isLowerBound) {
  return isLowerBound && sum !== undefined ? `≥${formatCount(sum)}` : formatCount(sum);
}

/**
 * @param {number} count
 * @returns {string} such as "1.5M"
 */
export function formatCompactCount(count) {
  return COMPACT_FORMAT.format(count);
}

/**
 * @param {number | undefined} durationUs
 * @returns {string}
 */
export function formatDuration(durationUs) {
  return formatWithUnit(durationUs, ["µs", "ms", "s"]);
}

/**
 * @param {number | undefined} byteCount
 * @returns {string}
 */
export function formatBytes(byteCount) {
  return formatWithUnit(byteCount, ["B", "kB", "MB", "GB", "TB"]);
}

/**
 * @param {number | undefined} share from 0 to 1
 * @returns {string}
 */
export function formatShare(share) {
  return share === undefined ? NO_VALUE : SHARE_FORMAT.format(share);
}

/**
 * @param {number} count
 * @param {string} noun in the singular
 * @returns {string} such as "2 symbols"
 */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * @param {number | undefined} value in the first unit
 * @param {string[]} units each 1,000 times the previous one
 * @returns {string}
 */
function formatWithUnit(value, units) {
  if (value === undefined) {
    return NO_VALUE;
  }
  return value >= 999.5 && units.length > 1
    ? formatWithUnit(value / 1000, units.slice(1))
    : `${formatCompactCount(value)} ${units[0]}`;
}
