// Handles sign-in and navigation.

import { TOKEN_KEY, describeError, fetchJson } from "./api.js";
import { createNote, getElement, getInput, updateContent } from "./dom.js";
import { formatCodePoint } from "./format.js";
import { pollOverview } from "./overview.js";
import { hideRepository, showRepository } from "./repository.js";
import { hideRepositoryList, showRepositoryList } from "./repository_list.js";
import { LIST_PATH, changeParameters, getRoute, updateParameterLinks } from "./route.js";

/** @type {AbortController | undefined} It is set while the user is signed in. */
let session;

function renderRoute() {
  const { path, parameters } = getRoute();
  let view = "repository";
  if (!session) view = "sign-in";
  else if (path === "") view = "overview";
  else if (path === LIST_PATH) view = "list";

  for (const id of ["sign-in", "overview", "list", "repository"]) getElement(id).hidden = id !== view;
  getElement("session").hidden = !session;
  getElement("overview-tab").ariaCurrent = view === "overview" ? "page" : null;
  getElement("list-tab").ariaCurrent = view === "overview" ? null : "page";
  if (view === "list") showRepositoryList(parameters);
  else hideRepositoryList();
  if (view === "repository") showRepository(path, parameters);
  else hideRepository();
  updateParameterLinks();
}

function startSession() {
  session?.abort();
  session = new AbortController();
  for (const id of ["error", "health", "updated"]) updateContent(id);
  pollOverview(session.signal, rejectSession);
  renderRoute();
}

/** @param {unknown} error */
function rejectSession(error) {
  session?.abort();
  session = undefined;
  sessionStorage.removeItem(TOKEN_KEY);
  document.title = "gitfleet";
  updateContent("error", createNote(`Sign-in failed: ${describeError(error)}`, "alert bad"));
  renderRoute();
}

/**
 * Removes the white space, quotation marks and comma that come with a token copied from a document.
 * @param {string} text
 * @returns {string}
 */
function parseToken(text) {
  const token = text.replace(/^[\s\p{Quotation_Mark}`]+|[\s\p{Quotation_Mark}`,]+$/gu, "");
  const invalid = token.match(/[^!-~]/u);
  if (!invalid) return token;
  throw new Error(`a token cannot contain the character "${invalid[0]}" (${formatCodePoint(invalid[0])})`);
}

/** @returns {Promise<void>} */
async function submitToken() {
  const text = getInput("token").value;
  getInput("token").value = "";
  try {
    sessionStorage.setItem(TOKEN_KEY, parseToken(text));
    await fetchJson("cluster/traffic", {});
    startSession();
  } catch (error) {
    rejectSession(error);
  }
}

/** Reduces a pasted Git URL to the repository's name, which keeps its token out of the browser's history. */
function submitSearch() {
  const text = getInput("search").value.trim();
  // A label's value may be a URL too.
  const isUrl = /^[^=]*:\/\//.test(text);
  const search = isUrl ? text.replace(/(\.git)?\/*$/, "").split("/").slice(3).slice(-2).join("/") : text.replace(/^([^=]+\/[^=]+)\.git$/, "$1");
  location.hash = changeParameters({ search, cursor: "" });
}

function submitRefPrefix() {
  location.hash = changeParameters({ ref_prefix: getInput("ref-prefix").value.trim(), ref_cursor: "" });
}

for (const [id, submitForm] of Object.entries({ "sign-in": submitToken, "search-form": submitSearch, "ref-form": submitRefPrefix })) {
  getElement(id).addEventListener("submit", (event) => {
    event.preventDefault();
    submitForm();
  });
}
getElement("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
});
addEventListener("hashchange", renderRoute);

if (sessionStorage.getItem(TOKEN_KEY)) startSession();
else renderRoute();
