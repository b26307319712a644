// The members' sessions that send most, and those that get the most busy replies.

import { createElement } from "./dom.js";
import { formatSum } from "./format.js";

/** Of each of the two rankings. */
const HOT_MEMBER_COUNT = 4;
const MESSAGE_GAUGE = "hot_member_messages_per_second";
const BUSY_GAUGE = "hot_member_busy_replies_per_second";

/**
 * @param {import("./cluster.js").Cluster} cluster
 * @returns {Element[]}
 */
export function createHotMembers(cluster) {
  const messageRates = cluster.sumSeries(MESSAGE_GAUGE);
  const busyRates = cluster.sumSeries(BUSY_GAUGE);
  const members = new Set([...listTopMembers(messageRates), ...listTopMembers(busyRates)]);
  const headings = ["Session", "Messages/s", "Busy/s"].map((text) => createElement("th", {}, text));
  const rows = [...members].map((member) =>
    createElement(
      "tr",
      {},
      createElement("td", {}, member),
      createElement("td", {}, formatSum(messageRates.get(member), cluster.isSumIncomplete(MESSAGE_GAUGE, member))),
      createElement("td", {}, formatSum(busyRates.get(member) ?? 0, cluster.isSumIncomplete(BUSY_GAUGE, member))),
    ),
  );
  return [createElement("tr", {}, ...headings), ...rows];
}

/**
 * @param {Map<string, number>} ratesByMember
 * @returns {string[]}
 */
function listTopMembers(ratesByMember) {
  return [...ratesByMember]
    .sort(([, left], [, right]) => right - left)
    .slice(0, HOT_MEMBER_COUNT)
    .map(([member]) => member);
}
