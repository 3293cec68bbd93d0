// Renders nodes, shard health and recovery progress.

import { createElement, createNote, createTable, formatNumber, getElement } from "./dom.js";

/** @import { Cluster } from "./api.js" */

/** @type {Record<string, string>} */
const NODE_SEVERITIES = { live: "good", draining: "warning", drained: "muted", down: "bad", dead: "bad", unknown: "warning" };

/** @param {Cluster} cluster */
export function renderCluster(cluster) {
  renderSummary(cluster);
  renderNodes(cluster);
  renderShards(cluster);
}

/**
 * @param {string} severity
 * @param {string} text
 * @returns {Element}
 */
function createBadge(severity, text) {
  return createElement("span", { class: `badge ${severity}` }, text);
}

/** @param {Cluster} cluster */
function renderSummary(cluster) {
  const { nodes, leaderless_shards: leaderless, unknown_shards: unknown, under_replicated_shards: underReplicated } = cluster;
  const downCount = nodes.filter((node) => NODE_SEVERITIES[node.state] === "bad").length;
  const unknownNodeCount = nodes.filter((node) => node.state === "unknown").length;
  let badge = createBadge("good", "Healthy");
  if (leaderless > 0) badge = createBadge("bad", "Shards unavailable");
  else if (unknown + unknownNodeCount > 0) badge = createBadge("warning", "Partly unknown");
  else if (underReplicated + downCount > 0) badge = createBadge("warning", "Degraded");
  getElement("health").replaceChildren(badge);

  const figures = [
    ["Reachable nodes", `${nodes.length - downCount - unknownNodeCount} / ${nodes.length}`, downCount ? "bad" : ""],
    ["Shards, data + system", `${formatNumber(cluster.shard_count)} + 1`, ""],
    ["Leaderless shards", formatNumber(leaderless) + (unknown ? `, ${formatNumber(unknown)} unknown` : ""), leaderless ? "bad" : ""],
    ["Under-replicated shards", formatNumber(underReplicated), underReplicated ? "warning" : ""],
    ["Placement leader", cluster.placement_leader || (unknown ? "unknown" : "none"), cluster.placement_leader ? "" : "bad"],
  ];
  const cards = figures.map(([label, value, severity]) =>
    createElement("div", { class: "card" }, createElement("span", { class: "muted" }, label), createElement("strong", { class: severity }, value)),
  );
  getElement("summary").replaceChildren(...cards);
}

/**
 * Lists the nodes that are not live first, so that they are visible in a large cluster.
 * @param {Cluster} cluster
 */
function renderNodes(cluster) {
  const rows = cluster.nodes
    .toSorted((a, b) => Number(a.state === "live") - Number(b.state === "live"))
    .map((node) => [node.id, createBadge(NODE_SEVERITIES[node.state], node.fault ? `${node.state}: ${node.fault}` : node.state), node.zone || "–", node.url, node.leader_count, node.replica_count]);
  getElement("nodes").replaceChildren(createTable(["Node", "State", "Zone", "URL", "Leaders", "Replicas"], rows, "No nodes."));
}

/** @param {Cluster} cluster */
function renderShards(cluster) {
  const { full_replicas: full, expected_replicas: expected, moving_shards: moving, balanced } = cluster.recovery;
  getElement("recovery").replaceChildren(
    createElement("progress", { value: full, max: expected, "aria-label": "Full replicas" }),
    createNote(`${formatNumber(full)} of ${formatNumber(expected)} replicas are full. ${balanced ? "The placement is balanced." : `Shards moving: ${moving}.`}`),
  );
  const rows = cluster.unhealthy_shards.map((shard) => [
    String(shard.shard),
    shard.leader || (shard.unknown ? createBadge("warning", "unknown") : createBadge("bad", "none")),
    shard.full_replicas.join(", "),
    shard.replicas.filter((node) => !shard.full_replicas.includes(node)).join(", "),
  ]);
  getElement("shards").replaceChildren(
    createTable(["Shard", "Leader", "Full replicas", "Unreachable or behind"], rows, "Every shard has a leader and all of its replicas."),
  );
}
