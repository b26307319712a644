// The hottest symbols, and the selected symbol's book and trades.

import { createElement } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

/** @import { Cluster } from "./cluster.js" */
/** @typedef {{time: string, lastPrice: string, quantity: number, tradeCount: number}} TradeRow */

const HOT_SYMBOL_COUNT = 8;
const TRADE_ROW_COUNT = 8;
const BOOK_DEPTH = 10;

/**
 * @param {Cluster} cluster
 * @returns {Element[]}
 */
export function createHotSymbols(cluster) {
  const rates = cluster
    .getCurrentPublishers()
    .flatMap((publisher) => publisher.getSeries("hot_symbol_events_per_second"))
    .sort(([, left], [, right]) => right - left)
    .slice(0, HOT_SYMBOL_COUNT);
  return rates.map(([symbol, rate]) =>
    createElement(
      "a",
      { class: "hot-symbol", href: `#${new URLSearchParams({ symbol })}` },
      createElement("span", { class: "name" }, symbol),
      createElement("progress", { class: "blue", value: rate, max: rates[0]?.[1] ?? rate }),
      createElement("span", {}, formatCount(rate)),
    ),
  );
}

/** One symbol's book. The feed is conflated, so each row of trades sums those between two updates. */
export class BookPanel {
  /** @type {BookEvent | BookErrorEvent | undefined} */
  #event;
  /** @type {TradeRow[]} newest first */
  #tradeRows = [];

  /** @param {BookEvent | BookErrorEvent} event */
  applyEvent(event) {
    const previous = this.#event;
    this.#event = event;
    if (event.type !== "book" || event.last_price === null) {
      this.#tradeRows = [];
    } else if (previous?.type !== "book" || event.trade_count < previous.trade_count) {
      this.#tradeRows = [
        { time: "earlier", lastPrice: event.last_price, quantity: event.last_quantity, tradeCount: 1 },
      ];
    } else if (event.trade_count > previous.trade_count) {
      const row = {
        time: formatTime(Number(event.timestamp_ns) / 1e6),
        lastPrice: event.last_price,
        quantity: event.volume - previous.volume,
        tradeCount: event.trade_count - previous.trade_count,
      };
      this.#tradeRows = [row, ...this.#tradeRows].slice(0, TRADE_ROW_COUNT);
    }
  }

  /** @returns {Element[]} */
  createContent() {
    const event = this.#event;
    if (event?.type !== "book") {
      return [createElement("p", { class: "muted" }, event?.message ?? "Waiting for a relay")];
    }
    return [createHeading(event), createLadder(event), createTradeTable(this.#tradeRows)];
  }
}

/**
 * @param {BookEvent} book
 * @returns {Element}
 */
function createHeading(book) {
  const status = book.stale ? "stale" : book.status;
  return createElement(
    "h3",
    {},
    book.symbol,
    createElement("b", {}, book.last_price ?? ""),
    createElement("small", {}, `volume ${formatCount(book.volume)}`),
    createElement("span", { class: `badge ${status === "trading" ? "up" : "unready"}` }, status),
  );
}

/**
 * @param {BookEvent} book
 * @returns {Element}
 */
function createLadder(book) {
  const maxQuantity = Math.max(1, ...[...book.bids, ...book.asks].map(([, quantity]) => quantity));
  /** @type {(levels: BookLevel[]) => Element[]} */
  const createLevels = (levels) =>
    Array.from({ length: BOOK_DEPTH }, (_, index) => createLevel(levels[index], maxQuantity));
  return createElement(
    "div",
    { class: "ladder" },
    createElement("ol", { class: "bids green", "aria-label": "Bids" }, ...createLevels(book.bids)),
    createElement("ol", { class: "asks red", "aria-label": "Asks" }, ...createLevels(book.asks)),
  );
}

/**
 * @param {BookLevel | undefined} level
 * @param {number} maxQuantity
 * @returns {Element}
 */
function createLevel(level, maxQuantity) {
  if (level === undefined) {
    return createElement("li", {});
  }
  const [price, quantity, orderCount] = level;
  return createElement(
    "li",
    { title: `orders: ${formatCount(orderCount)}` },
    createElement("progress", { value: quantity, max: maxQuantity }),
    createElement("b", {}, price),
    createElement("span", {}, formatCount(quantity)),
  );
}

/**
 * @param {TradeRow[]} rows
 * @returns {Element}
 */
function createTradeTable(rows) {
  /** @type {(tag: string, texts: string[]) => Element} */
  const createRow = (tag, texts) => createElement("tr", {}, ...texts.map((text) => createElement(tag, {}, text)));
  return createElement(
    "table",
    { id: "trades" },
    createRow("th", ["Time", "Last price", "Shares", "Trades"]),
    ...rows.map((row) =>
      createRow("td", [row.time, row.lastPrice, formatCount(row.quantity), formatCount(row.tradeCount)]),
    ),
  );
}
