// The lists of the hottest and of the halted symbols. Each symbol links to its book.

import { createElement, getElement } from "./dom.js";
import { formatCount, formatSum } from "./format.js";

/** @import { Cluster } from "./cluster.js" */

const HOT_SYMBOL_COUNT = 8;
const MESSAGE_GAUGE = "hot_symbol_messages_per_second";

/**
 * @param {Cluster} cluster
 * @returns {Element[]}
 */
export function createHotSymbols(cluster) {
  const rates = new Map(
    cluster.getCurrentPublishers().flatMap((node) => node.getSeries("hot_symbol_events_per_second")),
  );
  const messageRates = cluster.sumSeries(MESSAGE_GAUGE);
  // A flood of refused orders has no events.
  const loads = new Map(
    [...rates, ...messageRates].map(([symbol, rate]) => [symbol, Math.max(rate, rates.get(symbol) ?? 0)]),
  );
  const maxLoad = Math.max(1, ...loads.values());
  const ranking = [...loads].sort(([, left], [, right]) => right - left).map(([symbol]) => symbol);
  return pinActiveRows("hot-symbols", ranking)
    .slice(0, HOT_SYMBOL_COUNT)
    .map((symbol) =>
      createLink(
        symbol,
        "hot-symbol",
        createElement("span", { class: "name" }, symbol),
        createElement("progress", { class: "blue", value: loads.get(symbol) ?? 0, max: maxLoad }),
        createElement("span", {}, formatCount(rates.get(symbol))),
        createElement("span", {}, formatSum(messageRates.get(symbol), cluster.isSumIncomplete(MESSAGE_GAUGE, symbol))),
      ),
    );
}

/**
 * @param {Cluster} cluster
 * @returns {Element[]}
 */
export function createHaltedSymbols(cluster) {
  const unknown = cluster.partitions.filter((partition) => !partition.findStateSource()).map(({ index }) => index);
  return [
    ...cluster.getHaltedSymbols().map((symbol) => createLink(symbol, "badge amber", symbol)),
    ...cluster
      .getSymbolsAwaitingAuction()
      .map((symbol) => createLink(symbol, "badge amber", `${symbol} until auction`)),
    ...(unknown.length > 0
      ? [createElement("p", { class: "muted" }, `Unknown in partition ${unknown.join(", ")}`)]
      : []),
  ];
}

/**
 * Keeps the symbol under the keyboard focus or the pointer in its row, so that a user selects what they aimed at.
 *
 * @param {string} listId
 * @param {string[]} symbols
 * @returns {string[]}
 */
function pinActiveRows(listId, symbols) {
  const rows = [...getElement(listId).children].map((row) => ({
    symbol: row.getAttribute("data-symbol") ?? "",
    isActive: row.matches(":focus, :hover"),
  }));
  const keptRows = rows.slice(0, rows.map((row) => row.isActive).lastIndexOf(true) + 1);
  const pinnedSymbols = keptRows.filter((row) => row.isActive).map((row) => row.symbol);
  // If the ranking is too short to reach a pinned row, the previous symbols fill the rows above it.
  const isRankingShort = symbols.filter((symbol) => !pinnedSymbols.includes(symbol)).length < keptRows.length;
  const candidates = isRankingShort ? [...new Set([...symbols, ...keptRows.map((row) => row.symbol)])] : symbols;
  const result = candidates.filter((symbol) => !pinnedSymbols.includes(symbol));
  keptRows.forEach((row, index) => {
    if (row.isActive) {
      result.splice(index, 0, row.symbol);
    }
  });
  return result;
}

/**
 * @param {string} symbol
 * @param {string} className
 * @param {...(Node | string)} children
 * @returns {Element}
 */
function createLink(symbol, className, ...children) {
  const href = `#${new URLSearchParams({ symbol })}`;
  return createElement("a", { class: className, href, "data-symbol": symbol }, ...children);
}
