// Every node with its host, free disk and release.

import { createElement } from "./dom.js";
import { formatBytes } from "./format.js";

/**
 * @param {import("./cluster.js").Cluster} cluster
 * @returns {Element[]}
 */
export function createNodeTable(cluster) {
  const headings = ["Node", "State", "Host", "Free disk", "Release"].map((text) => createElement("th", {}, text));
  const rows = [...cluster.nodesByName.values()].map((node) =>
    createElement(
      "tr",
      { class: node.getState() },
      createElement("td", {}, node.config.name),
      createElement("td", {}, createElement("b", {}, node.getState())),
      createElement("td", {}, node.config.host),
      createElement("td", {}, formatBytes(node.getValue("disk_free_bytes"))),
      createElement("td", {}, node.getSeries("release")[0]?.[0] ?? ""),
    ),
  );
  return [createElement("tr", {}, ...headings), ...rows];
}
