import { formatTime } from "./clock.js";
import { createElement } from "./dom.js";

/** @import { Cluster } from "./cluster.js" */

const MAX_LINK_COUNT = 3;
const MAX_PROBE_COUNT = 12;

const PROBE_TIMEOUT_MS = 2000;

/**
 * Other nodes may have failed with the server or since, so the browser asks them itself.
 *
 * @param {Cluster} cluster as last reported
 * @param {string} serverName whose host is tried last, since it may have failed as a whole
 * @returns {Promise<NodeConfig[]>} other consoles that answer
 */
export async function findOtherConsoles(cluster, serverName) {
  const serverHost = cluster.nodesByName.get(serverName)?.config.host;
  const candidates = [...cluster.nodesByName.values()]
    .filter((node) => node.config.console_url !== "" && node.config.name !== serverName && !node.isInMaintenance())
    .map((node) => node.config)
    .sort((left, right) => Number(left.host === serverHost) - Number(right.host === serverHost))
    .slice(0, MAX_PROBE_COUNT);
  const results = await Promise.all(candidates.map(probeConsole));
  return candidates.filter((_, index) => results[index]).slice(0, MAX_LINK_COUNT);
}

/**
 * @param {NodeConfig} config
 * @returns {Promise<boolean>}
 */
function probeConsole(config) {
  return new Promise((resolve) => {
    const image = new Image();
    image.onload = () => resolve(true);
    image.onerror = () => resolve(false);
    image.src = `${config.console_url}icon.svg?time=${Date.now()}`;
    setTimeout(() => {
      image.src = "";
    }, PROBE_TIMEOUT_MS);
  });
}

/**
 * @param {Cluster} cluster as last reported
 * @param {string} serverName the node that served the stream, or an empty string before its first event
 * @param {number} lastEventMs
 * @param {NodeConfig[]} alternatives
 * @returns {Element}
 */
export function createConnectionWarning(cluster, serverName, lastEventMs, alternatives) {
  const server = cluster.nodesByName.get(serverName);
  if (server === undefined) {
    return createElement("p", { class: "warning red" }, `Cannot connect to ${location.host}. Retrying.`);
  }
  const lifecycleEvent = cluster.dayEvents.findLifecycleEvent(serverName);
  const isPlanned = lifecycleEvent?.kind === "stop";
  const cause = isPlanned ? `${lifecycleEvent.text}, as planned` : `Lost the connection to ${serverName}`;
  return createElement(
    "p",
    { class: `warning ${isPlanned ? "violet" : "red"}` },
    createElement(
      "span",
      {},
      `${cause}. This page shows the state of ${formatTime(lastEventMs)}. Reconnecting.`,
      alternatives.length > 0 ? " Other consoles:" : "",
    ),
    ...alternatives.map((config) => createElement("a", { href: config.console_url + location.hash }, config.name)),
  );
}
