// Calls the REST API. The types list the fields that the page uses.

/**
 * @typedef {{id: string, url: string, zone: string, state: string, fault?: string, leader_count: number, replica_count: number}} ClusterNode
 * @typedef {{shard: number, leader: string, unknown?: boolean, replicas: string[], full_replicas: string[]}} UnhealthyShard
 * @typedef {{moving_shards: number, full_replicas: number, expected_replicas: number, balanced: boolean}} Recovery
 * @typedef {{nodes: ClusterNode[], shard_count: number, leaderless_shards: number, unknown_shards: number, under_replicated_shards: number,
 *   placement_leader: string, recovery: Recovery, unhealthy_shards: UnhealthyShard[]}} Cluster
 * @typedef {{request_count: number, latency_counts: number[]}} Histogram
 * @typedef {{name: string, requests_per_second: number}} HotRepository
 * @typedef {{latency_bounds: number[], nodes: {id: string, operations: Record<string, Histogram>}[], hot_repos: HotRepository[]}} Traffic
 * @typedef {{id: string, name: string, default_branch: string, parent: string | null, parent_id: string | null,
 *   created_at: string, expires_at: string | null, last_push_at: string | null, read_only: boolean,
 *   deny_force_push: boolean, size_bytes: number, inherited_bytes: number}} Repository
 * @typedef {{owner: string, replicas: string[]}} Placement
 * @typedef {{refs: {name: string, id: string}[], next_cursor: string | null}} RefList
 */

export const TOKEN_KEY = "gitfleet-token";
const REQUEST_TIMEOUT_MS = 15_000;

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

/**
 * @template T
 * @param {string} path The part of the URL after "/v1/".
 * @returns {Promise<T>}
 */
export async function fetchJson(path) {
  const response = await fetch(`../v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) throw new ApiError(response.status, body.error.message);
  return body;
}

/**
 * @param {unknown} error
 * @returns {string}
 */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}
