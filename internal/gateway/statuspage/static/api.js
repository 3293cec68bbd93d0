// Calls the REST API. The types list the fields that the page uses.

/**
 * @typedef {{id: string, url: string, zone: string, state: string, fault?: string, secret_file_error?: string,
 *   leader_count: number, replica_count: number,
 *   capacity?: {disk_free_bytes: number, cpu_count: number, cpu_used: number, repository_count: number}}} ClusterNode
 * @typedef {{shard: number, leader: string, unknown?: boolean, replicas: string[], full_replicas: string[],
 *   unreachable_replicas?: string[]}} UnhealthyShard
 * @typedef {{moving_shards: number, full_replicas: number, expected_replicas: number, balanced: boolean}} Recovery
 * @typedef {{nodes: ClusterNode[], shard_count: number, leaderless_shards: number, unknown_shards: number, under_replicated_shards: number,
 *   placement_leader: string, cluster_version: number, recovery: Recovery, unhealthy_shards: UnhealthyShard[]}} Cluster
 * @typedef {{request_count: number, error_count: number, latency_counts: number[]}} Counters
 * @typedef {{id: string, uptime_seconds: number, operations: Record<string, Counters>}} NodeTraffic
 * @typedef {{name: string, requests_per_second: number}} HotRepository
 * @typedef {{served_by: string, latency_bounds: number[], nodes: NodeTraffic[], hot_repos: HotRepository[]}} Traffic
 * @typedef {{id: string, name: string, default_branch: string, parent: string | null, parent_id: string | null,
 *   created_at: string, expires_at: string | null, last_push_at: string | null, read_only: boolean, deny_force_push: boolean,
 *   size_bytes: number, inherited_bytes: number, max_bytes: number, labels?: Record<string, string>}} Repository
 * @typedef {{repos: Repository[], next_cursor: string | null, unavailable_shards?: number[]}} RepositoryList
 * @typedef {{shard: number, owner: string, replicas: string[]}} Placement
 * @typedef {{refs: {name: string, name_base64?: string, id: string}[], next_cursor: string | null}} RefList
 * @typedef {{name: string, time: string}} Signature
 * @typedef {{commits: {id: string, message: string, author: Signature, committer: Signature}[], next_cursor: string | null}} CommitList
 */

export const TOKEN_KEY = "gitfleet-token";
// A node holds a request for 10 s while its shard has no leader.
const REQUEST_TIMEOUT_MS = 15_000;

/** An error that a node has sent. */
export class ApiError extends Error {
  /**
   * @param {number} statusCode
   * @param {string} message
   */
  constructor(statusCode, message) {
    super(message);
    this.statusCode = statusCode;
  }
}

/** A request that no node has answered. */
export class UnreachableError extends Error {}

/**
 * @template T
 * @param {string} path The part of the URL after "/v1/".
 * @param {Record<string, string>} parameters Empty values are omitted.
 * @param {AbortSignal} [signal]
 * @returns {Promise<T>}
 */
export async function fetchJson(path, parameters, signal) {
  const timeout = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(`../v1/${path}${formatQuery(parameters)}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`, "X-Gitfleet-Monitor": "1" },
    signal: signal ? AbortSignal.any([signal, timeout]) : timeout,
  }).catch(() => {
    throw new UnreachableError(timeout.aborted ? `no answer within ${REQUEST_TIMEOUT_MS / 1000} s` : "the connection failed");
  });
  const body = await response.json().catch(() => undefined);
  if (response.ok && body) return body;
  if (body?.error?.message) throw new ApiError(response.status, body.error.message);
  throw new UnreachableError(response.ok ? "the answer is incomplete or not from a node" : `a proxy answered with HTTP ${response.status}`);
}

/**
 * @param {Record<string, string>} parameters Empty values are omitted.
 * @returns {string}
 */
export function formatQuery(parameters) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  return query.size > 0 ? `?${query}` : "";
}

/**
 * @param {unknown} error
 * @param {...number} statusCodes
 * @returns {boolean}
 */
export function hasStatus(error, ...statusCodes) {
  return error instanceof ApiError && statusCodes.includes(error.statusCode);
}

/**
 * @param {unknown} error
 * @returns {string}
 */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}
