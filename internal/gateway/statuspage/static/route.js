// Keeps the state of the view in the URL fragment, so that links and the browser's history work.

import { formatQuery } from "./api.js";
import { createElement } from "./dom.js";

/**
 * path is empty for the overview, LIST_PATH, or the name of a repository.
 * @typedef {{path: string, parameters: Record<string, string>}} Route
 */

export const LIST_PATH = "repositories";

/**
 * The API's cursors lead only forwards. This maps a query and one of its cursors to the cursor of the page before.
 * @type {Map<string, string>}
 */
const previousCursors = new Map();

/** @returns {Route} */
export function getRoute() {
  const [path, ...query] = location.hash.slice(1).split("?");
  return { path, parameters: Object.fromEntries(new URLSearchParams(query.join("?"))) };
}

/**
 * @param {Record<string, string>} changes
 * @returns {string} The current fragment with other parameters.
 */
export function changeParameters(changes) {
  const { path, parameters } = getRoute();
  return `#${path}${formatQuery({ ...parameters, ...changes })}`;
}

/**
 * @param {Record<string, string>} changes
 * @param {Element | string} content
 * @returns {Element}
 */
export function createParameterLink(changes, content) {
  return createElement("a", { href: changeParameters(changes), "data-changes": JSON.stringify(changes) }, content);
}

/** Bases the results of createParameterLink on the current fragment. */
export function updateParameterLinks() {
  for (const link of document.querySelectorAll("a")) {
    if (link.dataset.changes) link.href = changeParameters(JSON.parse(link.dataset.changes));
  }
}

/**
 * @param {string} name
 * @returns {Element}
 */
export function createRepositoryLink(name) {
  return createElement("a", { href: `#${name}` }, name);
}

/**
 * @param {string} parameter The parameter of the route that holds the cursor.
 * @param {string} filter What else selects the entries.
 * @param {string | null} nextCursor
 * @returns {Element}
 */
export function createPagination(parameter, filter, nextCursor) {
  const { path, parameters } = getRoute();
  const cursor = parameters[parameter] ?? "";
  const query = JSON.stringify([path, parameter, filter]);
  const previousCursor = previousCursors.get(query + cursor);
  const links = [];
  if (cursor) links.push(createParameterLink({ [parameter]: "" }, "First"));
  if (previousCursor !== undefined) links.push(createParameterLink({ [parameter]: previousCursor }, "Previous"));
  if (nextCursor) {
    previousCursors.set(query + nextCursor, cursor);
    links.push(createParameterLink({ [parameter]: nextCursor }, "Next"));
  }
  return createElement("nav", { class: "pagination" }, ...links);
}
