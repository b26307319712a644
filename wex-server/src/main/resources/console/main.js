// Reads the event stream of the node that served this page, and redraws the page from the resulting state.

import { Cluster } from "./cluster.js";
import { createElement, getElement, renderContent } from "./dom.js";
import { formatTime } from "./format.js";
import { BookPanel, createHotSymbols } from "./market.js";
import { createGateways, createPartitions } from "./order-path.js";
import { createCharts, createFigures, createStatus, extendHistory } from "./overview.js";
import { createRelayTree } from "./relay-tree.js";

const EVENTS_VERSION = 1;
const RENDER_DELAY_MS = 100;
const TICK_INTERVAL_MS = 1000;
/** The serving node sends at least its own sample every second. */
const SILENCE_TIMEOUT_MS = 3000;
const MAX_OTHER_CONSOLE_COUNT = 3;

const cluster = new Cluster();
let bookPanel = new BookPanel();
/** @type {import("./overview.js").Totals[]} */
let history = [];
/** @type {EventSource | undefined} */
let source;
let lastActivityMs = 0;
let isDisconnected = false;
let isRenderScheduled = false;

/** The fragment holds the stream's parameters, so a link to the page keeps its symbol. */
function openStream() {
  source?.close();
  lastActivityMs = performance.now();
  source = new EventSource(`events?${new URLSearchParams(location.hash.slice(1))}`);
  source.onerror = () => setDisconnected(true);
  source.onmessage = (message) => {
    lastActivityMs = performance.now();
    applyEvent(JSON.parse(message.data));
    setDisconnected(false);
  };
}

/** @param {ConsoleEvent} event */
function applyEvent(event) {
  if (event.type === "topology" && event.version !== EVENTS_VERSION) {
    location.reload();
  } else if (event.type === "topology") {
    cluster.applyTopology(event);
  } else if (event.type === "book" || event.type === "book_error") {
    bookPanel.applyEvent(event);
    renderContent("book", bookPanel.createContent());
  } else if (cluster.applyNodeEvent(event)) {
    scheduleRender();
  }
}

/** @param {boolean} disconnected */
function setDisconnected(disconnected) {
  if (disconnected !== isDisconnected) {
    isDisconnected = disconnected;
    document.body.classList.toggle("disconnected", disconnected);
    renderContent("connection", disconnected ? createConnectionWarning() : []);
  }
}

/** Drawing a large cluster is slow, so it happens once per tick and after a node's state changes, not per sample. */
function scheduleRender() {
  if (!isRenderScheduled && cluster.topology !== undefined) {
    isRenderScheduled = true;
    setTimeout(renderPage, RENDER_DELAY_MS);
  }
}

function renderPage() {
  isRenderScheduled = false;
  renderContent("status", createStatus(cluster));
  renderContent("figures", createFigures(cluster));
  renderContent("gateways", createGateways(cluster));
  renderContent("partitions", createPartitions(cluster));
  renderContent("charts", createCharts(cluster, history));
  renderContent("relay-tree", [createRelayTree(cluster)]);
  renderContent("changes", cluster.changes.map(createChange));
  renderContent("hot-symbols", createHotSymbols(cluster));
  renderContent("book", bookPanel.createContent());
}

/** @returns {Element[]} */
function createConnectionWarning() {
  const otherUrls = (cluster.topology?.console_urls ?? []).filter((url) => new URL(url).host !== location.host);
  return [
    createElement(
      "span",
      {},
      `Lost the connection to ${location.host}; this page is out of date. Reconnecting. Other consoles:`,
    ),
    ...otherUrls.slice(-MAX_OTHER_CONSOLE_COUNT).map((url) => createElement("a", { href: url + location.hash }, url)),
  ];
}

/**
 * @param {import("./cluster.js").Change} change
 * @returns {Element}
 */
function createChange(change) {
  return createElement(
    "li",
    { class: change.state },
    createElement("time", {}, formatTime(change.timeMs)),
    change.text,
  );
}

function onTick() {
  if (performance.now() - lastActivityMs > SILENCE_TIMEOUT_MS) {
    setDisconnected(true);
    openStream();
  } else if (!isDisconnected) {
    history = extendHistory(history, cluster);
    scheduleRender();
  }
}

/** @param {SubmitEvent} event */
function onSymbolSubmit(event) {
  event.preventDefault();
  const form = /** @type {HTMLFormElement} */ (event.target);
  location.hash = String(new URLSearchParams({ symbol: String(new FormData(form).get("symbol")).trim() }));
  form.reset();
}

function onSymbolChange() {
  bookPanel = new BookPanel();
  openStream();
}

getElement("symbol-form").addEventListener("submit", onSymbolSubmit);
window.addEventListener("hashchange", onSymbolChange);
setInterval(onTick, TICK_INTERVAL_MS);
openStream();
