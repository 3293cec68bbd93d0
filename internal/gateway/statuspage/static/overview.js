// Polls the cluster and its traffic, and says so when either is out of date.

import { UnreachableError, describeError, fetchJson, hasStatus } from "./api.js";
import { createNodeLink, renderCluster, renderNodes, renderUnknownCluster } from "./cluster.js";
import { createElement, updateContent } from "./dom.js";
import { LateError, runPolling } from "./poll.js";
import { renderTraffic } from "./traffic.js";

/** @import { Cluster, ClusterNode, Traffic } from "./api.js" */
/** @import { Rates } from "./traffic.js" */

// A poll costs each node two calls, and the serving node work in proportion to the cluster.
const MIN_INTERVAL_MS = 2000;
const INTERVAL_MS_PER_NODE = 10;
const MAX_ALTERNATIVE_COUNT = 5;

/** @type {ClusterNode[]} The last answer. */
let reportedNodes = [];
/** @type {Map<string, Rates>} */
let ratesByNode = new Map();
let hasTraffic = false;
/** @type {unknown} It is undefined while the cluster's state is known. */
let clusterError;
/** @type {Set<string>} The nodes that have answered this page. Several imply a load balancer. */
const servingNodes = new Set();

/**
 * @param {AbortSignal} signal
 * @param {(error: unknown) => void} onRejectedToken
 */
export function pollOverview(signal, onRejectedToken) {
  const getIntervalMs = () => Math.max(MIN_INTERVAL_MS, INTERVAL_MS_PER_NODE * reportedNodes.length);
  runPolling(signal, {
    load: () => fetchJson("cluster", {}, signal),
    getIntervalMs,
    onResult: showCluster,
    onError: (error) => (hasStatus(error, 401, 403) ? onRejectedToken(error) : showFailure(error)),
  });
  runPolling(signal, { load: () => fetchJson("cluster/traffic", {}, signal), getIntervalMs, onResult: showTraffic, onError: () => showTraffic(undefined) });
}

/** @param {Traffic | undefined} traffic */
function showTraffic(traffic) {
  if (traffic) servingNodes.add(traffic.served_by);
  ratesByNode = renderTraffic(traffic, reportedNodes.length || NaN);
  hasTraffic = traffic !== undefined;
  if (clusterError) showFailure(clusterError);
  else renderNodes(reportedNodes, ratesByNode);
}

/** @param {Cluster} cluster */
function showCluster(cluster) {
  reportedNodes = cluster.nodes;
  clusterError = undefined;
  renderCluster(cluster);
  renderNodes(reportedNodes, ratesByNode);
  updateContent("updated", `Cluster state of ${new Date().toLocaleTimeString()}`);
  updateContent("error");
}

/** @param {unknown} error */
function showFailure(error) {
  clusterError = error;
  // A node that still reports traffic is only waiting for other nodes.
  const isUnreachable = error instanceof UnreachableError && !hasTraffic;
  const servingNode = servingNodes.size === 1 ? [...servingNodes][0] : undefined;
  const shownNodes = reportedNodes.map((node) => ({
    ...node,
    state: isUnreachable && node.id === servingNode ? "unreachable" : "unknown",
    fault: undefined,
    secret_file_error: undefined,
  }));
  renderUnknownCluster();
  renderNodes(shownNodes, ratesByNode);

  const source = servingNode ? `Node ${servingNode}, which serves this page at ${location.host},` : location.host;
  const cause = `${source} ${isUnreachable ? "is unreachable" : "has not reported the cluster's state"}: ${describeError(error)}.`;
  const links = reportedNodes
    .filter((node) => node.state === "live" && node.id !== servingNode)
    .slice(0, MAX_ALTERNATIVE_COUNT)
    .flatMap((node, index) => [index === 0 ? " Open this page on another node: " : ", ", createNodeLink(node)]);
  updateContent("error", createElement("p", { class: error instanceof LateError ? "alert warning" : "alert bad" }, cause, ...links));
}
