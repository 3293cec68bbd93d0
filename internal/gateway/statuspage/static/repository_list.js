// Renders the repositories whose names have a prefix.

import { fetchJson } from "./api.js";
import { createNote, createTable, getInput } from "./dom.js";
import { formatNumber, formatSize, formatTime } from "./format.js";
import { Panel } from "./poll.js";
import { createPagination, createRepositoryLink } from "./route.js";

/** @import { RepositoryList } from "./api.js" */

const PAGE_SIZE = "25";
// A listing asks every shard.
const INTERVAL_MS = 10_000;

const panel = new Panel("repository-list", INTERVAL_MS);

/** @param {Record<string, string>} parameters */
export function showRepositoryList({ search = "", cursor = "" }) {
  getInput("search").value = search;
  panel.showQuery([search, cursor], (signal) => loadPage(search, cursor, signal));
}

export function hideRepositoryList() {
  panel.stopPolling();
}

/**
 * @param {string} search A label, or the start of a name.
 * @returns {Record<string, string>}
 */
function parseSearch(search) {
  if (search.includes("=")) return { label: search };
  return { prefix: search };
}

/**
 * @param {string} search
 * @param {string} cursor
 * @param {AbortSignal} signal
 * @returns {Promise<Element[]>}
 */
async function loadPage(search, cursor, signal) {
  /** @type {RepositoryList} */
  const page = await fetchJson("repos", { ...parseSearch(search), cursor, limit: PAGE_SIZE, allow_incomplete: "true" }, signal);
  const rows = page.repos.map((repository) => [
    createRepositoryLink(repository.name),
    repository.parent ?? "–",
    formatSize(repository.size_bytes),
    formatTime(repository.last_push_at),
    formatTime(repository.expires_at),
  ]);
  const missingCount = page.unavailable_shards?.length ?? 0;
  const emptyText = search ? `No repository was found whose name starts with "${search}", or that has such a label.` : "No repository was found.";
  return [
    ...(missingCount > 0 ? [createNote(`This list is incomplete. Unavailable shards: ${formatNumber(missingCount)}.`, "alert warning")] : []),
    createTable(["Repository", "Forked from", "Own size", "Last push", "Expires"], rows, emptyText),
    createPagination("cursor", search, page.next_cursor),
  ];
}
