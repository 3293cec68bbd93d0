// Handles sign-in and polls the cluster.

import { ApiError, TOKEN_KEY, describeError, fetchJson } from "./api.js";
import { renderCluster } from "./cluster.js";
import { getElement, getInput } from "./dom.js";
import { renderRepository } from "./repository.js";
import { renderTraffic } from "./traffic.js";

const POLL_INTERVAL_MS = 2000;

/** @param {string} message The empty message hides the banner. */
function showError(message) {
  getElement("error").textContent = message;
  getElement("error").hidden = !message;
}

/** @param {boolean} isSignedIn */
function showView(isSignedIn) {
  getElement("sign-in").hidden = isSignedIn;
  getElement("sign-out").hidden = !isSignedIn;
  getElement("dashboard").hidden = !isSignedIn;
}

/**
 * Refreshes the page until the server rejects the token.
 * @returns {Promise<void>}
 */
async function pollCluster() {
  try {
    await Promise.all([fetchJson("cluster").then(renderCluster), fetchJson("cluster/traffic").then((traffic) => renderTraffic(traffic, Date.now()))]);
    getElement("updated").textContent = `Updated ${new Date().toLocaleTimeString()}`;
    showError("");
  } catch (error) {
    // A stale health badge would be misleading.
    getElement("health").replaceChildren();
    if (error instanceof ApiError && (error.statusCode === 401 || error.statusCode === 403)) {
      sessionStorage.removeItem(TOKEN_KEY);
      showError(`Sign-in failed: ${error.message}`);
      showView(false);
      return;
    }
    showError(`The figures below are out of date: ${describeError(error)}`);
  }
  setTimeout(pollCluster, POLL_INTERVAL_MS);
}

/** @returns {void} */
function startSession() {
  showView(true);
  pollCluster();
  renderRepository();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getInput("token").value.trim());
  getInput("token").value = "";
  startSession();
});
getElement("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
});
getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  history.pushState(null, "", `#${getInput("repository-name").value.trim()}`);
  renderRepository();
});
addEventListener("hashchange", renderRepository);

if (sessionStorage.getItem(TOKEN_KEY)) startSession();
else showView(false);
