// Renders the repository that the URL fragment names: settings, placement, ancestry and refs.

import { ApiError, describeError, fetchJson } from "./api.js";
import { createElement, createNote, createTable, formatNumber, getElement, getInput } from "./dom.js";

/** @import { Placement, RefList, Repository } from "./api.js" */
/** @import { Child } from "./dom.js" */

const MAX_ANCESTOR_COUNT = 20;
const MAX_REF_COUNT = 1000;
const SIZE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB"];

/**
 * @param {string} name
 * @returns {Element}
 */
export function createRepositoryLink(name) {
  return createElement("a", { href: `#${name}` }, name);
}

/** @returns {Promise<void>} */
export async function renderRepository() {
  const fragment = location.hash;
  const name = fragment.slice(1);
  getInput("repository-name").value = name;
  const sections = name ? await loadSections(name).catch((error) => [createElement("p", { class: "alert" }, describeError(error))]) : [];
  // The user may have selected another repository in the meantime.
  if (location.hash === fragment) getElement("repository").replaceChildren(...sections);
}

/**
 * @param {string} name
 * @returns {string}
 */
function buildPath(name) {
  return `repos/${name.split("/", 2).map(encodeURIComponent).join("/")}`;
}

/**
 * @param {string} name
 * @returns {Promise<Element[]>}
 */
async function loadSections(name) {
  if (!/^\w[^/]*\/\w/.test(name)) throw new Error(`"${name}" is not of the form namespace/name`);
  const path = buildPath(name);
  /** @type {[Repository, Placement, RefList]} */
  const [repository, placement, page] = await Promise.all([fetchJson(path), fetchJson(`${path}/placement`), fetchJson(`${path}/refs?limit=${MAX_REF_COUNT}`)]);
  const ancestors = await listAncestors(repository);
  const refRows = page.refs.map((ref) => [createElement("code", {}, ref.name), createElement("code", { title: ref.id }, ref.id.slice(0, 12))]);
  return [
    createProperties(repository, placement),
    createElement("h3", {}, "Ancestry, parent first"),
    ancestors.length ? createElement("ol", {}, ...ancestors.map((ancestor) => createElement("li", {}, ancestor))) : createNote("Not a fork."),
    createElement("h3", {}, page.next_cursor ? `First ${formatNumber(MAX_REF_COUNT)} refs` : "Refs"),
    createElement("div", { class: "scroll" }, createTable(["Ref", "Object"], refRows, "No refs.")),
  ];
}

/**
 * Follows parents by name. The id tells a parent from a later repository of the same name.
 * @param {Repository} repository
 * @returns {Promise<Child[]>}
 */
async function listAncestors(repository) {
  /** @type {Child[]} */
  const ancestors = [];
  for (let child = repository; child.parent; ) {
    if (ancestors.length === MAX_ANCESTOR_COUNT) return [...ancestors, "…"];
    /** @type {Repository | undefined} */
    const parent = await fetchJson(buildPath(child.parent)).catch((error) => {
      if (!(error instanceof ApiError && error.statusCode === 404)) throw error;
    });
    if (parent?.id !== child.parent_id) return [...ancestors, `${child.parent} (deleted)`];
    ancestors.push(createRepositoryLink(parent.name));
    child = parent;
  }
  return ancestors;
}

/**
 * @param {Repository} repository
 * @param {Placement} placement
 * @returns {Element}
 */
function createProperties(repository, placement) {
  const policies = [repository.read_only && "read-only", repository.deny_force_push && "no force push"].filter(Boolean);
  const properties = [
    ["Id", repository.id],
    ["Owner", `${placement.owner} (replicas ${placement.replicas.join(", ")})`],
    ["Default branch", repository.default_branch],
    ["Size", `${formatSize(repository.size_bytes)} own, ${formatSize(repository.inherited_bytes)} inherited`],
    ["Policy", policies.join(", ") || "none"],
    ["Created", formatTime(repository.created_at)],
    ["Last push", formatTime(repository.last_push_at)],
    ["Expires", formatTime(repository.expires_at)],
  ];
  return createElement("dl", {}, ...properties.flatMap(([label, value]) => [createElement("dt", {}, label), createElement("dd", {}, value)]));
}

/**
 * @param {number} byteCount
 * @returns {string}
 */
function formatSize(byteCount) {
  const exponent = Math.min(Math.floor(Math.log2(byteCount || 1) / 10), SIZE_UNITS.length - 1);
  return `${formatNumber(byteCount / 1024 ** exponent)} ${SIZE_UNITS[exponent]}`;
}

/**
 * @param {string | null} time
 * @returns {string}
 */
function formatTime(time) {
  return time ? new Date(time).toLocaleString() : "never";
}
