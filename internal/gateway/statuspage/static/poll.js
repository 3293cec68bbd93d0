// Repeats requests, and marks the data of a failed or late one as out of date.

import { describeError, hasStatus } from "./api.js";
import { createElement, createNote, updateContent } from "./dom.js";

const LATE_RESPONSE_MS = 5000;

/** A request that is still running. */
export class LateError extends Error {}

/**
 * Calls load until signal is aborted. After that it calls no handler.
 * @template T
 * @param {AbortSignal} signal
 * @param {{load: () => Promise<T>, onResult: (result: T) => void, onError: (error: unknown) => void, getIntervalMs: () => number}} handlers
 * @returns {Promise<void>}
 */
export async function runPolling(signal, { load, onResult, onError, getIntervalMs }) {
  /** @type {(error: unknown) => void} */
  const reportError = (error) => {
    if (!signal.aborted) onError(error);
  };
  let hasFailed = false;
  while (!signal.aborted) {
    // The previous failure says more than a delay does.
    const timer = hasFailed ? undefined : setTimeout(reportError, LATE_RESPONSE_MS, new LateError("still waiting for an answer"));
    try {
      const result = await load();
      if (!signal.aborted) onResult(result);
      hasFailed = false;
    } catch (error) {
      reportError(error);
      hasFailed = true;
    }
    clearTimeout(timer);
    await new Promise((resolve) => setTimeout(resolve, getIntervalMs()));
  }
}

/** An element that shows the newest result of one query. */
export class Panel {
  #id;
  #intervalMs;
  #queryKey = "";
  #controller = new AbortController();

  /**
   * @param {string} id
   * @param {number} intervalMs
   */
  constructor(id, intervalMs) {
    this.#id = id;
    this.#intervalMs = intervalMs;
  }

  /**
   * Removes the result of another query at once.
   * @param {string[]} query Everything that the result of load depends on.
   * @param {(signal: AbortSignal) => Promise<Element[]>} load
   */
  showQuery(query, load) {
    if (JSON.stringify(query) === this.#queryKey) return;
    this.stopPolling();
    this.#queryKey = JSON.stringify(query);
    const { signal } = this.#controller;
    /** @type {{elements: Element[], time: string} | undefined} */
    let shown;
    /** @type {(className: string) => Element} */
    const wrapResult = (className) =>
      createElement("div", { class: className }, ...(shown?.elements ?? []).map((element) => /** @type {Element} */ (element.cloneNode(true))));
    updateContent(this.#id, createNote("Loading…"));
    runPolling(signal, {
      load: () => load(signal),
      getIntervalMs: () => this.#intervalMs,
      onResult: (elements) => {
        shown = { elements, time: new Date().toLocaleTimeString() };
        updateContent(this.#id, wrapResult(""));
      },
      onError: (error) => {
        if (hasStatus(error, 404)) shown = undefined;
        const message = shown ? `Not updated since ${shown.time}: ${describeError(error)}` : describeError(error);
        updateContent(this.#id, createNote(message, error instanceof LateError ? "alert warning" : "alert bad"), wrapResult("stale"));
      },
    });
  }

  stopPolling() {
    this.#controller.abort();
    this.#controller = new AbortController();
    this.#queryKey = "";
  }
}
