import { formatTime, getNowMs } from "./clock.js";
import { createElement } from "./dom.js";

/** @typedef {{timeMs: number, value: number | undefined}} Point */
/** @typedef {{label: string, color: string, points: Point[]}} Line */
/** @typedef {{startMs: number, endMs: number, maxValue: number, right: number}} Scale */

export const HISTORY_MS = 300_000;

const MIN_SPAN_MS = 30_000;
/** Points are a second apart. A longer interval is a time in which the page had no data. */
const MAX_POINT_INTERVAL_MS = 2500;
const HEIGHT = 150;
const PLOT = { left: 50, top: 8, bottom: HEIGHT - 20 };

/**
 * @param {string} title
 * @param {Line[]} lines
 * @param {(value: number) => string} formatValue
 * @param {DayEvent[]} events to mark with a vertical line
 * @param {number} width in pixels
 * @returns {Element}
 */
export function createChart(title, lines, formatValue, events, width) {
  const scale = computeScale(
    lines.flatMap((line) => line.points),
    width,
  );
  const markers = events
    .filter((event) => event.time_ms >= scale.startMs && event.time_ms <= scale.endMs)
    .map((event) => {
      const x = getX(scale, event.time_ms);
      const attributes = { class: `marker ${event.cause}`, x1: x, x2: x, y1: PLOT.top, y2: PLOT.bottom };
      return createElement("line", attributes, createElement("title", {}, event.text));
    });
  return createElement(
    "section",
    {},
    createElement(
      "h2",
      {},
      title,
      ...lines.map((line) => createElement("small", { class: `legend ${line.color}` }, line.label)),
    ),
    createElement(
      "svg",
      { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": title },
      ...createAxes(scale, formatValue),
      ...lines.map((line) => createElement("path", { class: `line ${line.color}`, d: formatPath(scale, line.points) })),
      ...markers,
    ),
  );
}

/**
 * @param {Point[]} points
 * @param {number} width
 * @returns {Scale}
 */
function computeScale(points, width) {
  const endMs = points.at(-1)?.timeMs ?? getNowMs();
  const highestValue = Math.max(10, ...points.map((point) => point.value ?? 0));
  const step = 10 ** Math.floor(Math.log10(highestValue));
  return {
    startMs: Math.min(endMs - MIN_SPAN_MS, points[0]?.timeMs ?? endMs),
    endMs,
    right: width - 2,
    maxValue: Math.ceil(highestValue / step) * step,
  };
}

/**
 * @param {Scale} scale
 * @param {(value: number) => string} formatValue
 * @returns {Element[]}
 */
function createAxes(scale, formatValue) {
  const gridLines = [0, scale.maxValue / 2, scale.maxValue].flatMap((value) => {
    const y = getY(scale, value);
    return [
      createElement("line", { class: "grid", x1: PLOT.left, x2: scale.right, y1: y, y2: y }),
      createElement(
        "text",
        { x: PLOT.left - 6, y: y + 4, "text-anchor": "end" },
        value === 0 ? "0" : formatValue(value),
      ),
    ];
  });
  return [
    ...gridLines,
    createElement("text", { x: PLOT.left, y: HEIGHT - 3 }, formatTime(scale.startMs)),
    createElement("text", { x: scale.right, y: HEIGHT - 3, "text-anchor": "end" }, formatTime(scale.endMs)),
  ];
}

/**
 * @param {Scale} scale
 * @param {Point[]} points
 * @returns {string} an SVG path, with a gap wherever the value is unknown
 */
function formatPath(scale, points) {
  return points
    .map(({ timeMs, value }, index) => {
      const previous = points[index - 1];
      const command = previous?.value === undefined || timeMs - previous.timeMs > MAX_POINT_INTERVAL_MS ? "M" : "L";
      return value === undefined ? "" : `${command}${getX(scale, timeMs)},${getY(scale, value)}`;
    })
    .join("");
}

/**
 * @param {Scale} scale
 * @param {number} timeMs
 * @returns {number}
 */
function getX(scale, timeMs) {
  return PLOT.left + ((scale.right - PLOT.left) * (timeMs - scale.startMs)) / (scale.endMs - scale.startMs);
}

/**
 * @param {Scale} scale
 * @param {number} value
 * @returns {number}
 */
function getY(scale, value) {
  return PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / scale.maxValue;
}
