import { createElement } from "./dom.js";
import { formatTime } from "./format.js";

/** @typedef {{timeMs: number, value: number | undefined}} Point */
/** @typedef {{label: string, color: string, points: Point[]}} Line */
/** @typedef {{startMs: number, endMs: number, maxValue: number}} Scale */

export const HISTORY_MS = 300_000;

const MIN_SPAN_MS = 30_000;
const WIDTH = 340;
const HEIGHT = 150;
const PLOT = { left: 50, right: WIDTH - 2, top: 8, bottom: HEIGHT - 20 };

/**
 * @param {string} title
 * @param {Line[]} lines
 * @param {(value: number) => string} formatValue
 * @param {number[]} markerTimesMs times to mark with a vertical line
 * @returns {Element}
 */
export function createChart(title, lines, formatValue, markerTimesMs) {
  const scale = computeScale(lines.flatMap((line) => line.points));
  const markers = markerTimesMs
    .filter((timeMs) => timeMs >= scale.startMs && timeMs <= scale.endMs)
    .map((timeMs) => getX(scale, timeMs))
    .map((x) => createElement("line", { class: "marker", x1: x, x2: x, y1: PLOT.top, y2: PLOT.bottom }));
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
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title },
      ...createAxes(scale, formatValue),
      ...lines.map((line) => createElement("path", { class: `line ${line.color}`, d: formatPath(scale, line.points) })),
      ...markers,
    ),
  );
}

/**
 * @param {Point[]} points
 * @returns {Scale}
 */
function computeScale(points) {
  const endMs = points.at(-1)?.timeMs ?? Date.now();
  const highestValue = Math.max(10, ...points.map((point) => point.value ?? 0));
  const step = 10 ** Math.floor(Math.log10(highestValue));
  return {
    startMs: Math.min(endMs - MIN_SPAN_MS, points[0]?.timeMs ?? endMs),
    endMs,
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
      createElement("line", { class: "grid", x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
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
    createElement("text", { x: PLOT.right, y: HEIGHT - 3, "text-anchor": "end" }, formatTime(scale.endMs)),
  ];
}

/**
 * @param {Scale} scale
 * @param {Point[]} points
 * @returns {string} an SVG path, with a gap at each point that has no value
 */
function formatPath(scale, points) {
  return points
    .map(({ timeMs, value }, index) => {
      const command = points[index - 1]?.value === undefined ? "M" : "L";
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
  return PLOT.left + ((PLOT.right - PLOT.left) * (timeMs - scale.startMs)) / (scale.endMs - scale.startMs);
}

/**
 * @param {Scale} scale
 * @param {number} value
 * @returns {number}
 */
function getY(scale, value) {
  return PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / scale.maxValue;
}
