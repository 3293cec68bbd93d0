// Runs one operation with isomorphic-git: isomorphic-git.cjs clone|shallow-clone|fetch|push URL DIRECTORY.
const fs = require("node:fs");
const git = require("isomorphic-git");
const http = require("isomorphic-git/http/node");

/**
 * @param {string} operation
 * @param {string} url
 * @param {string} directory
 * @returns {Promise<unknown>}
 */
function runOperation(operation, url, directory) {
  const options = { fs, http, url, dir: directory };
  return operation === "shallow-clone" ? git.clone({ ...options, depth: 1 }) : git[operation](options);
}

runOperation(process.argv[2], process.argv[3], process.argv[4]);
