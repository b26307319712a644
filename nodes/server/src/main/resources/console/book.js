// The selected symbol's book and trades.

import { formatTime } from "./clock.js";
import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

/** @import { Cluster } from "./cluster.js" */
/** @typedef {{book: BookEvent, previous?: BookEvent}} TradeRow the trades up to `book`, since `previous` if any */

const TRADE_ROW_COUNT = 8;
const BOOK_DEPTH = 10;

/** One symbol's book. The feed is conflated, so each row of trades sums those between two updates. */
export class BookPanel {
  /** @type {BookPanelEvent | undefined} */
  #event;
  /** @type {TradeRow[]} newest first */
  #tradeRows = [];

  /** @param {BookPanelEvent} event */
  applyEvent(event) {
    const previous = this.#event;
    this.#event = event;
    if (event.type !== "book" || event.last_price === null) {
      this.#tradeRows = [];
    } else if (previous?.type !== "book" || hasUnknownTrades(previous, event)) {
      this.#tradeRows = [{ book: event }];
    } else if (event.trade_count !== previous.trade_count || event.volume !== previous.volume) {
      this.#tradeRows = [{ book: event, previous }, ...this.#tradeRows].slice(0, TRADE_ROW_COUNT);
    }
  }

  /**
   * The feed's totals are net of breaks, so a row whose interval has one becomes the day's totals, and the last row.
   *
   * @param {Cluster} cluster whose event of a break can arrive before or after the book
   * @returns {TradeRow[]}
   */
  #getRowsSinceBreak(cluster) {
    const index = this.#tradeRows.findIndex(
      ({ book, previous }) =>
        previous && cluster.dayEvents.hasTradeBreak({ startMs: getTimeMs(previous), endMs: getTimeMs(book) }),
    );
    const row = this.#tradeRows[index];
    return row === undefined ? this.#tradeRows : [...this.#tradeRows.slice(0, index), { book: row.book }];
  }

  /**
   * @param {Cluster} cluster
   * @returns {Element[]}
   */
  createContent(cluster) {
    const event = this.#event;
    if (event === undefined || event.type === "book_error") {
      return [createElement("p", { class: "muted" }, event?.message ?? "Waiting for a relay")];
    }
    if (event.type === "book_pending") {
      return [createElement("p", { class: "muted" }, explainMissingBook(cluster, event.symbol))];
    }
    const partition = cluster.topology?.symbols.findIndex((symbols) => symbols.includes(event.symbol)) ?? -1;
    return [
      createHeading(event, partition),
      ...createRestrictionNotes(event),
      ...createAuctionNote(event),
      createLadder(event),
      createTradeTable(this.#getRowsSinceBreak(cluster)),
    ];
  }
}

/**
 * @param {BookEvent} book
 * @returns {number} the time of the book's last event, rounded down like that of a day's event
 */
function getTimeMs(book) {
  return Number(BigInt(book.timestamp_ns) / 1_000_000n);
}

/**
 * @param {BookEvent} previous
 * @param {BookEvent} book
 * @returns {boolean} whether the page has missed trades, or a trade has been broken
 */
function hasUnknownTrades(previous, book) {
  const isBroken = book.trade_count < previous.trade_count || book.volume < previous.volume;
  return isBroken || (previous.stale && book.trade_count !== previous.trade_count);
}

/**
 * @param {Cluster} cluster
 * @param {string} symbol
 * @returns {string}
 */
function explainMissingBook(cluster, symbol) {
  if (cluster.hasRole("standby") || cluster.hasRole("fenced")) {
    return "No book: only the active site publishes market data";
  }
  const partition = cluster.topology?.symbols.findIndex((symbols) => symbols.includes(symbol)) ?? -1;
  const publishers = cluster.getNodes("publisher").filter((node) => node.config.group === partition);
  return partition >= 0 && cluster.isComplete() && !publishers.some((node) => node.isReady())
    ? `No book: there is no current publisher of partition ${partition}`
    : "Waiting for a relay";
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
 * @returns {Element[]}
 */
function createRestrictionNotes(book) {
  const notes = book.upper_band === undefined ? [] : [`price bands ${book.lower_band} to ${book.upper_band}`];
  if (book.short_sale_restricted) {
    notes.push("short sales restricted");
  }
  return notes.map((note) => createElement("p", { class: "muted" }, note));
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
    createLabels("Bid size (orders)", "Bid"),
    createLabels("Ask", "Ask size (orders)"),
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
    {},
    createElement("progress", { value: quantity, max: maxQuantity }),
    createElement("b", {}, price),
    createElement(
      "span",
      { dir: "ltr" },
      formatCount(quantity),
      createElement("small", { class: "muted" }, ` (${formatCount(orderCount)})`),
    ),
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
    ...rows.map(({ book, previous }) =>
      createRow("td", [
        previous === undefined ? "earlier" : formatTime(getTimeMs(book)),
        book.last_price ?? "",
        formatCount(book.volume - (previous?.volume ?? 0)),
        formatCount(book.trade_count - (previous?.trade_count ?? 0)),
      ]),
    ),
  );
}
