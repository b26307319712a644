import { formatTime } from "./clock.js";
import { createElement } from "./dom.js";

/** @import { Cluster } from "./cluster.js" */

const MAX_LINK_COUNT = 3;

/**
 * @param {Cluster} cluster as last reported
 * @param {string} serverName the node that served the stream, or an empty string before its first event
 * @param {number} lastEventMs
 * @returns {Element}
 */
export function createConnectionWarning(cluster, serverName, lastEventMs) {
  const server = cluster.nodesByName.get(serverName);
  if (server === undefined) {
    return createElement("p", { class: "warning red" }, `Cannot connect to ${location.host}. Retrying.`);
  }
  const lifecycleEvent = cluster.dayEvents.findLifecycleEvent(serverName);
  const isPlanned = lifecycleEvent?.kind === "stop";
  const cause = isPlanned ? `${lifecycleEvent.text}, as planned` : `Lost the connection to ${serverName}`;
  // The server's host may have failed as a whole, so the other hosts come first.
  const alternatives = [...cluster.nodesByName.values()]
    .filter((node) => node !== server && node.config.console_url !== "" && node.sample && !node.isInMaintenance())
    .sort(
      (left, right) =>
        Number(left.config.host === server.config.host) - Number(right.config.host === server.config.host),
    )
    .slice(0, MAX_LINK_COUNT);
  return createElement(
    "p",
    { class: `warning ${isPlanned ? "violet" : "red"}` },
    createElement(
      "span",
      {},
      `${cause}. This page shows the state of ${formatTime(lastEventMs)}. Reconnecting.`,
      alternatives.length > 0 ? " Other consoles:" : "",
    ),
    ...alternatives.map((node) =>
      createElement("a", { href: node.config.console_url + location.hash }, node.config.name),
    ),
  );
}
