// Reads the event stream of the node that served this page, and redraws the page from the resulting state.

import { BookPanel } from "./book.js";
import { getNowMs, setTimeZone, synchronizeClock } from "./clock.js";
import { Cluster } from "./cluster.js";
import { createConnectionWarning, findOtherConsoles } from "./connection-warning.js";
import { getContentWidth, getElement, renderContent } from "./dom.js";
import { createHotMembers } from "./members.js";
import { createNodeTable } from "./node-table.js";
import { createGateways, createReplicaSets } from "./order-path.js";
import { createCharts, createFigures, extendHistory } from "./overview.js";
import { createRelayTree } from "./relay-tree.js";
import { createStatus } from "./status.js";
import { createHaltedSymbols, createHotSymbols } from "./symbols.js";

const EVENTS_VERSION = 3;
const RENDER_DELAY_MS = 100;
const TICK_INTERVAL_MS = 1000;
/** The serving node sends at least its own sample every second. */
const SILENCE_TIMEOUT_MS = 3000;

let cluster = new Cluster();
let bookPanel = new BookPanel();
/** @type {import("./overview.js").Totals[]} */
let history = [];
/** @type {EventSource | undefined} */
let source;
let serverName = "";
let lastEventMs = 0;
let lastAttemptMs = 0;
/** @type {number | undefined} */
let renderedEventCount;
let isDisconnected = false;
let isRenderScheduled = false;

/** The fragment holds the stream's parameters, so a link to the page keeps its symbol. */
function openStream() {
  source?.close();
  lastAttemptMs = getNowMs();
  source = new EventSource(`events?${new URLSearchParams(location.hash.slice(1))}`);
  source.onerror = () => setDisconnected(true);
  source.onmessage = (message) => {
    applyEvent(JSON.parse(message.data));
    lastEventMs = getNowMs();
  };
}

/** @param {ConsoleEvent} event */
function applyEvent(event) {
  switch (event.type) {
    case "hello":
      applyHello(event);
      break;
    case "topology":
      applyTopology(event);
      break;
    case "event":
      cluster.dayEvents.addEvent(event);
      scheduleRender();
      break;
    case "book":
    case "book_pending":
    case "book_error":
      bookPanel.applyEvent(event);
      renderContent("book", bookPanel.createContent(cluster));
      break;
    default:
      if (cluster.applyNodeEvent(event)) {
        scheduleRender();
      }
  }
}

/**
 * After a disconnection, anything may have happened, even a new trading day. So only the charts' past is kept.
 *
 * @param {HelloEvent} hello
 */
function applyHello(hello) {
  if (isDisconnected) {
    cluster = new Cluster();
    renderedEventCount = undefined;
  }
  bookPanel = new BookPanel();
  serverName = hello.server;
  synchronizeClock(hello.time_ms);
  lastAttemptMs = getNowMs();
}

/** @param {TopologyEvent} topology */
function applyTopology(topology) {
  if (topology.version !== EVENTS_VERSION) {
    source?.close();
    location.reload();
    return;
  }
  setTimeZone(topology.time_zone);
  cluster.applyTopology(topology);
  renderPage();
  setDisconnected(false);
}

/** @param {boolean} disconnected */
function setDisconnected(disconnected) {
  if (disconnected !== isDisconnected) {
    isDisconnected = disconnected;
    document.body.classList.toggle("disconnected", disconnected);
    renderConnectionWarning([]);
  }
  if (disconnected) {
    findOtherConsoles(cluster, serverName).then(renderConnectionWarning);
  }
}

/** @param {NodeConfig[]} otherConsoles */
function renderConnectionWarning(otherConsoles) {
  const warning = createConnectionWarning(cluster, serverName, lastEventMs, otherConsoles);
  renderContent("connection", isDisconnected ? [warning] : []);
}

/** Drawing a large cluster is slow, so it happens once per tick and after a node's state changes, not per sample. */
function scheduleRender() {
  if (!isRenderScheduled) {
    isRenderScheduled = true;
    setTimeout(() => {
      isRenderScheduled = false;
      if (cluster.topology !== undefined) {
        (isDisconnected ? renderDrawings : renderPage)();
      }
    }, RENDER_DELAY_MS);
  }
}

function renderPage() {
  renderContent("status", createStatus(cluster));
  renderContent("figures", createFigures(cluster));
  renderContent("gateways", createGateways(cluster));
  renderContent("partitions", createReplicaSets(cluster));
  renderContent("nodes", createNodeTable(cluster));
  renderDrawings();
  renderContent("halted-symbols", createHaltedSymbols(cluster));
  renderContent("hot-symbols", createHotSymbols(cluster));
  renderContent("hot-members", createHotMembers(cluster));
  renderContent("book", bookPanel.createContent(cluster));
  if (renderedEventCount !== cluster.dayEvents.getCount()) {
    renderedEventCount = cluster.dayEvents.getCount();
    getElement("day-events").replaceChildren(...cluster.dayEvents.getRows());
  }
}

/** These depend on the window's width, so they are also redrawn while the rest of the page is frozen. */
function renderDrawings() {
  renderContent("charts", createCharts(cluster, history, getContentWidth("#charts svg")));
  renderContent("relay-tree", [createRelayTree(cluster, getContentWidth("#relay-tree"))]);
}

function onTick() {
  if (getNowMs() - Math.max(lastEventMs, lastAttemptMs) > SILENCE_TIMEOUT_MS) {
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
  const previousHash = location.hash;
  location.hash = String(new URLSearchParams({ symbol: String(new FormData(form).get("symbol")).trim() }));
  // The same text may name a symbol that has been listed since.
  if (location.hash === previousHash) {
    openStream();
  }
  form.reset();
}

getElement("symbol-form").addEventListener("submit", onSymbolSubmit);
// A row with the focus keeps its position, which a user of the mouse does not expect after a click.
getElement("hot-symbols").addEventListener("click", (event) => {
  if (event.detail > 0 && document.activeElement instanceof HTMLElement) {
    document.activeElement.blur();
  }
});
window.addEventListener("hashchange", openStream);
window.addEventListener("resize", scheduleRender);
setInterval(onTick, TICK_INTERVAL_MS);
openStream();
