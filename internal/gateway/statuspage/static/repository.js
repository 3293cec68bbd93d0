// Renders one repository: settings, placement, ancestry, refs and commits.

import { fetchJson, hasStatus } from "./api.js";
import { createElement, createNote, createProperties, createTable, getInput, updateContent } from "./dom.js";
import { formatSize, formatTime } from "./format.js";
import { Panel } from "./poll.js";
import { createPagination, createParameterLink, createRepositoryLink } from "./route.js";

/** @import { CommitList, Placement, RefList, Repository } from "./api.js" */
/** @import { Child } from "./dom.js" */

const INTERVAL_MS = 3000;
const MAX_ANCESTOR_COUNT = 20;
const PAGE_SIZE = "15";

const details = new Panel("details", INTERVAL_MS);
const ancestry = new Panel("ancestry", INTERVAL_MS);
const refs = new Panel("refs", INTERVAL_MS);
const commits = new Panel("commits", INTERVAL_MS);

/**
 * @param {string} name
 * @param {Record<string, string>} parameters
 */
export function showRepository(name, { ref = "", ref_prefix: prefix = "", ref_cursor: refCursor = "", commit_cursor: commitCursor = "" }) {
  updateContent("repository-name", name);
  getInput("ref-prefix").value = prefix;
  details.showQuery([name], (signal) => loadDetails(name, signal));
  ancestry.showQuery([name], (signal) => loadAncestry(name, signal));
  refs.showQuery([name, prefix, refCursor], (signal) => loadRefs(name, prefix, refCursor, signal));
  commits.showQuery([name, ref, commitCursor], (signal) => loadCommits(name, ref, commitCursor, signal));
}

export function hideRepository() {
  for (const panel of [details, ancestry, refs, commits]) panel.stopPolling();
}

/**
 * @param {string} name
 * @returns {string}
 */
function buildPath(name) {
  if (!/^\w[^/]*\/\w[^/]*$/.test(name)) throw new Error(`"${name}" is not of the form namespace/name`);
  return `repos/${name.split("/").map(encodeURIComponent).join("/")}`;
}

/**
 * @param {string} id
 * @returns {Element}
 */
function createObjectId(id) {
  return createElement("code", { title: id }, id.slice(0, 12));
}

/**
 * @param {string} name
 * @param {AbortSignal} signal
 * @returns {Promise<Element[]>}
 */
async function loadDetails(name, signal) {
  const path = buildPath(name);
  /** @type {[Repository, Placement]} */
  const [repository, placement] = await Promise.all([fetchJson(path, {}, signal), fetchJson(`${path}/placement`, {}, signal)]);
  const policies = [repository.read_only && "read-only", repository.deny_force_push && "no force push"].filter(Boolean);
  const labels = Object.entries(repository.labels ?? {}).map((label) => label.join("="));
  return [
    createProperties([
      ["Id", createElement("code", {}, repository.id)],
      ["Created", formatTime(repository.created_at)],
      ["Shard", `${placement.shard}, led by ${placement.owner}`],
      ["Last push", formatTime(repository.last_push_at)],
      ["Replicas", placement.replicas.toSorted().join(", ")],
      ["Expires", formatTime(repository.expires_at)],
      ["Own size", `${formatSize(repository.size_bytes)} of ${formatSize(repository.max_bytes)}`],
      ["Default branch", repository.default_branch],
      ["Inherited size", formatSize(repository.inherited_bytes)],
      ["Policy", policies.join(", ") || "none"],
      ["Labels", labels.join(", ") || "none"],
    ]),
  ];
}

/**
 * @param {string} name
 * @param {AbortSignal} signal
 * @returns {Promise<Element[]>}
 */
async function loadAncestry(name, signal) {
  const ancestors = await listAncestors(await fetchJson(buildPath(name), {}, signal), signal);
  return [ancestors.length > 0 ? createElement("ol", {}, ...ancestors.map((ancestor) => createElement("li", {}, ancestor))) : createNote("Not a fork.")];
}

/**
 * Follows parents by name. The id tells a parent from a later repository of the same name.
 * @param {Repository} repository
 * @param {AbortSignal} signal
 * @returns {Promise<Child[]>}
 */
async function listAncestors(repository, signal) {
  /** @type {Child[]} */
  const ancestors = [];
  for (let child = repository; child.parent; ) {
    if (ancestors.length === MAX_ANCESTOR_COUNT) return [...ancestors, "…"];
    /** @type {Repository | undefined} */
    const parent = await fetchJson(buildPath(child.parent), {}, signal).catch((error) => {
      if (!hasStatus(error, 404)) throw error;
    });
    if (parent?.id !== child.parent_id) return [...ancestors, `${child.parent} (deleted)`];
    ancestors.push(createRepositoryLink(parent.name));
    child = parent;
  }
  return ancestors;
}

/**
 * @param {string} name
 * @param {string} filter The start of a ref's full name, or of a branch's name.
 * @param {string} cursor
 * @param {AbortSignal} signal
 * @returns {Promise<Element[]>}
 */
async function loadRefs(name, filter, cursor, signal) {
  const prefix = filter === "" || filter.startsWith("refs/") ? filter : `refs/heads/${filter}`;
  /** @type {RefList} */
  const page = await fetchJson(`${buildPath(name)}/refs`, { prefix, cursor, limit: PAGE_SIZE }, signal);
  const rows = page.refs.map((ref) => [
    createParameterLink({ ref: ref.name_base64 ? ref.id : ref.name, commit_cursor: "" }, createElement("code", { class: "wrap" }, ref.name)),
    createObjectId(ref.id),
  ]);
  return [createTable(["Ref", "Object"], rows, prefix ? `No ref starts with "${prefix}".` : "No refs."), createPagination("ref_cursor", filter, page.next_cursor)];
}

/**
 * @param {string} name
 * @param {string} selectedRef It defaults to the default branch.
 * @param {string} cursor
 * @param {AbortSignal} signal
 * @returns {Promise<Element[]>}
 */
async function loadCommits(name, selectedRef, cursor, signal) {
  updateContent("commits-title", `Commits of ${selectedRef || "the default branch"}`);
  /** @type {CommitList | Error} */
  const page = await fetchJson(`${buildPath(name)}/commits`, { ref: selectedRef, cursor, limit: PAGE_SIZE }, signal).catch((error) => {
    // An empty repository has no default branch, which is no failure.
    if (hasStatus(error, 404)) return error;
    throw error;
  });
  if (page instanceof Error) return [createNote(page.message)];
  const rows = page.commits.map((commit) => [
    createObjectId(commit.id),
    createElement("span", { class: "subject", title: commit.message }, commit.message.trim().split(/\n\s*\n/, 1)[0].replaceAll("\n", " ")),
    createElement("span", { class: "author", title: commit.author.name }, commit.author.name),
    formatTime(commit.committer.time),
  ]);
  return [createTable(["Commit", "Subject", "Author", "Committed"], rows, "No commits."), createPagination("commit_cursor", selectedRef, page.next_cursor)];
}
