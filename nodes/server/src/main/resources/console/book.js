// The selected symbol's book and trades.

import { formatTime } from "./clock.js";
import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

/** @import { Cluster } from "./cluster.js" */
/** @typedef {{time: string, lastPrice: string, quantity: number, tradeCount: number}} TradeRow */

const TRADE_ROW_COUNT = 8;
const BOOK_DEPTH = 10;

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
    } else if (previous?.type !== "book" || (previous.stale && event.trade_count !== previous.trade_count)) {
      // The times of the trades that the page has missed are unknown.
      this.#tradeRows = [
        { time: "earlier", lastPrice: event.last_price, quantity: event.volume, tradeCount: event.trade_count },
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

  /**
   * @param {Cluster} cluster
   * @returns {Element[]}
   */
  createContent(cluster) {
    const event = this.#event;
    if (event?.type !== "book") {
      return [createElement("p", { class: "muted" }, event?.message ?? explainMissingBook(cluster))];
    }
    const partition = cluster.topology?.symbols.findIndex((symbols) => symbols.includes(event.symbol)) ?? -1;
    return [
      createHeading(event, partition),
      ...createAuctionNote(event),
      createLadder(event),
      createTradeTable(this.#tradeRows),
    ];
  }
}

/**
 * @param {Cluster} cluster
 * @returns {string}
 */
function explainMissingBook(cluster) {
  const partitions = cluster
    .getGroups("publisher")
    .filter((nodes) => cluster.isComplete() && !nodes.some((node) => node.isReady()))
    .map((nodes) => nodes[0]?.config.group);
  return partitions.length === 0
    ? "Waiting for a relay"
    : `No book: there is no current publisher of partition ${partitions.join(", ")}`;
}

/**
 * @param {BookEvent} book
 * @param {number} partition -1 if it is unknown
 * @returns {Element}
 */
function createHeading(book, partition) {
  const reason = book.halt_reason === undefined ? "" : `: ${book.halt_reason}`;
  const status = book.stale ? "stale" : `${book.status}${reason}`.replaceAll("_", " ");
  return createElement(
    "h3",
    {},
    book.symbol,
    createElement("b", {}, book.last_price ?? ""),
    createElement("small", {}, `volume ${formatCount(book.volume)}${partition < 0 ? "" : ` · partition ${partition}`}`),
    createElement("span", { class: `badge ${status === "trading" ? "green" : "amber"}` }, status),
  );
}

/**
 * @param {BookEvent} book
 * @returns {Element[]} the indicative price, if the symbol awaits an auction
 */
function createAuctionNote({ auction }) {
  if (auction === undefined) {
    return [];
  }
  const trade =
    auction.indicative_price === null
      ? "no trade"
      : `${formatCount(auction.paired_quantity)} at ${auction.indicative_price}`;
  const surplus = `${auction.surplus < 0 ? "sell" : "buy"} surplus ${formatCount(Math.abs(auction.surplus))}`;
  return [createElement("p", { class: "muted" }, `${auction.type} auction: ${trade} · ${surplus}`)];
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
    { class: `ladder ${book.stale ? "stale" : ""}` },
    createLabels("Bid size", "Bid"),
    createLabels("Ask", "Ask size"),
    createElement("ol", { class: "bids green", "aria-label": "Bids" }, ...createLevels(book.bids)),
    createElement("ol", { class: "asks red", "aria-label": "Asks" }, ...createLevels(book.asks)),
  );
}

/**
 * @param {...string} labels
 * @returns {Element}
 */
function createLabels(...labels) {
  return createElement("p", { class: "muted" }, ...labels.map((label) => createElement("span", {}, label)));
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
