// Renders nodes, shard health and recovery progress.

import { createBadge, createElement, createFigure, createNote, createTable, updateContent } from "./dom.js";
import { formatNumber, formatSize } from "./format.js";

/** @import { Cluster, ClusterNode, UnhealthyShard } from "./api.js" */
/** @import { Rates } from "./traffic.js" */

/** @type {Record<string, string>} */
const NODE_SEVERITIES = { live: "good", draining: "warning", drained: "muted", down: "bad", dead: "bad", unreachable: "bad", unknown: "warning" };
const SEVERITY_ORDER = ["bad", "warning", "muted", "good"];

/** @param {Cluster} cluster */
export function renderCluster(cluster) {
  const { nodes, leaderless_shards: leaderless, unknown_shards: unknown, under_replicated_shards: underReplicated } = cluster;
  const downCount = nodes.filter((node) => NODE_SEVERITIES[node.state] === "bad").length;
  const unknownNodeCount = nodes.filter((node) => node.state === "unknown").length;
  if (leaderless > 0) renderHealth("bad", "Shards unavailable");
  else if (unknown + unknownNodeCount > 0) renderHealth("warning", "Partly unknown");
  else if (underReplicated + downCount > 0) renderHealth("warning", "Degraded");
  else renderHealth("good", "Healthy");

  const shardCount = cluster.shard_count + 1;
  const isPlacementUnknown = !cluster.unhealthy_shards.some((shard) => shard.shard === 0 && !shard.unknown);
  updateContent(
    "summary",
    createFigure(
      "Reachable nodes",
      `${formatNumber(nodes.length - downCount - unknownNodeCount)} / ${formatNumber(nodes.length)}`,
      `${formatNumber(downCount)} down, ${formatNumber(unknownNodeCount)} unknown`,
      chooseSeverity(downCount, unknownNodeCount),
    ),
    createFigure(
      "Shards with a leader",
      `${formatNumber(shardCount - leaderless - unknown)} / ${formatNumber(shardCount)}`,
      `${formatNumber(leaderless)} leaderless, ${formatNumber(unknown)} unknown`,
      chooseSeverity(leaderless, unknown),
    ),
    createFigure(
      "Placement leader",
      cluster.placement_leader || (isPlacementUnknown ? "unknown" : "none"),
      `Cluster version ${cluster.cluster_version}`,
      cluster.placement_leader ? "" : "bad",
    ),
  );
  renderShards(cluster);
}

/** Removes every figure, because one that is out of date may be false. */
export function renderUnknownCluster() {
  renderHealth("warning", "Unknown");
  updateContent("summary", ...["Reachable nodes", "Shards with a leader", "Placement leader"].map((label) => createFigure(label, "–", "Unknown")));
  updateContent("recovery", createNote("Unknown."));
  updateContent("shards");
}

/**
 * @param {number} failedCount
 * @param {number} unknownCount
 * @returns {string}
 */
function chooseSeverity(failedCount, unknownCount) {
  if (failedCount > 0) return "bad";
  return unknownCount > 0 ? "warning" : "";
}

/**
 * @param {string} severity
 * @param {string} text
 */
function renderHealth(severity, text) {
  updateContent("health", createBadge(severity, text));
  document.title = `${text} · gitfleet`;
}

/**
 * @param {ClusterNode} node
 * @returns {Element}
 */
export function createNodeLink(node) {
  return createElement("a", { href: `${node.url}/status/`, title: `The status page at ${node.url}` }, node.id);
}

/**
 * Lists the nodes that are not live first, so that they are visible in a large cluster.
 * @param {ClusterNode[]} nodes
 * @param {Map<string, Rates>} ratesByNode
 */
export function renderNodes(nodes, ratesByNode) {
  /** @type {(node: ClusterNode) => number} */
  const getRank = (node) => SEVERITY_ORDER.indexOf(NODE_SEVERITIES[node.state]);
  const rows = nodes
    .toSorted((a, b) => getRank(a) - getRank(b))
    .map((node) => [
      createNodeLink(node),
      createElement("span", { class: "wrap" }, createBadge(NODE_SEVERITIES[node.state], node.state), ...[node.fault, node.secret_file_error].map((text) => (text ? ` ${text}` : ""))),
      node.zone || "–",
      node.state === "unknown" || node.state === "unreachable" ? NaN : node.leader_count,
      node.replica_count,
      ratesByNode.get(node.id)?.requests ?? NaN,
      ratesByNode.get(node.id)?.errors ?? NaN,
      node.capacity ? formatSize(node.capacity.disk_free_bytes) : "–",
      node.capacity ? `${node.capacity.cpu_used.toFixed(1)} of ${node.capacity.cpu_count}` : "–",
      node.capacity?.repository_count ?? NaN,
    ]);
  const headings = ["Node", "State", "Zone", "Leaders", "Replicas", "Requests/s", "Errors/s", "Disk free", "CPUs used", "Repositories"];
  updateContent("nodes", createTable(headings, rows, "No node is known."));
}

/** @param {Cluster} cluster */
function renderShards(cluster) {
  const { full_replicas: full, expected_replicas: expected } = cluster.recovery;
  const severity = chooseSeverity(cluster.leaderless_shards, cluster.under_replicated_shards) || "good";
  updateContent(
    "recovery",
    createElement("progress", { class: severity, value: full, max: expected, "aria-label": "Current replicas" }),
    createNote(`${formatNumber(full)} of ${formatNumber(expected)} replicas are confirmed to be current. ${describePlacement(cluster)}`),
  );
  const rows = cluster.unhealthy_shards.map((shard) => [
    shard.shard === 0 ? "0 (placement)" : String(shard.shard),
    shard.leader || (shard.unknown ? createBadge("warning", "unknown") : createBadge("bad", "none")),
    createElement("span", {}, ...shard.replicas.toSorted().flatMap((node) => [createReplicaBadge(shard, node), " "])),
  ]);
  const omittedCount = cluster.under_replicated_shards - rows.length;
  updateContent(
    "shards",
    createTable(["Shard", "Leader", "Replicas"], rows, "Every shard has a leader and all of its replicas."),
    omittedCount > 0 ? createNote(`Further unhealthy shards: ${formatNumber(omittedCount)}.`) : "",
  );
}

/**
 * @param {Cluster} cluster
 * @returns {string}
 */
function describePlacement({ recovery, leaderless_shards: leaderless, under_replicated_shards: underReplicated, placement_leader: leader }) {
  const sentences = [
    leaderless > 0 && "Only a leader can confirm a replica. A shard elects one if most of its replicas are reachable, which takes a few seconds.",
    !leader && "No replica moves without a placement leader.",
    underReplicated > 0 && `Under-replicated shards: ${formatNumber(underReplicated)}.`,
    leader && recovery.moving_shards > 0 && `Moving shards: ${formatNumber(recovery.moving_shards)}.`,
  ];
  return sentences.filter(Boolean).join(" ") || (recovery.balanced ? "The placement is balanced." : "The placement is being balanced.");
}

/**
 * @param {UnhealthyShard} shard
 * @param {string} node
 * @returns {Element}
 */
function createReplicaBadge(shard, node) {
  if (shard.unreachable_replicas?.includes(node)) return createBadge("bad", `${node} unreachable`);
  if (shard.full_replicas.includes(node)) return createBadge("good", `${node} current`);
  return shard.leader ? createBadge("warning", `${node} behind`) : createBadge("muted", `${node} reachable`);
}
