// Turns the cumulative counters of the nodes into figures and charts.

import { createChart } from "./chart.js";
import { createFigure, createNote, createTable, updateContent } from "./dom.js";
import { formatNumber } from "./format.js";
import { createRepositoryLink } from "./route.js";

/** @import { NodeTraffic, Traffic } from "./api.js" */

/**
 * Events per second. latencies is a cumulative histogram.
 * @typedef {{requests: number, errors: number, latencies: number[]}} Rates
 */

const HISTORY_MS = 5 * 60_000;

/** @type {Traffic | undefined} */
let previous;
/** @type {number[]} */
let latencyBounds = [];
/** @type {{time: number, ratesByOperation: Map<string, Rates>}[]} */
let history = [];

/**
 * @param {Traffic | undefined} traffic It is undefined after a failed request, which leaves a gap in the charts.
 * @param {number} nodeCount
 * @returns {Map<string, Rates>} The rates of each node that has some.
 */
export function renderTraffic(traffic, nodeCount) {
  const time = Date.now();
  const earlierNodes = new Map(previous?.nodes.map((node) => [node.id, node]));
  const rates = (traffic?.nodes ?? []).flatMap((node) => computeRates(earlierNodes.get(node.id), node));
  const ratesByNode = sumGroups(Map.groupBy(rates, ({ node }) => node));
  history = history.filter((sample) => sample.time > time - HISTORY_MS);
  if (previous || history.length > 0) history.push({ time, ratesByOperation: sumGroups(Map.groupBy(rates, ({ operation }) => operation)) });
  previous = traffic;
  latencyBounds = traffic?.latency_bounds ?? latencyBounds;

  renderFigures(rates.length > 0 ? sumRates(rates) : { requests: NaN, errors: NaN, latencies: [] }, ratesByNode.size, nodeCount);
  renderChart("rate-chart", "requests", ({ requests }) => requests);
  renderChart("error-chart", "errors", ({ errors }) => errors);
  renderChart("latency-chart", "latencies", estimateP99);
  const rows = traffic?.hot_repos.map((repository) => [createRepositoryLink(repository.name), repository.requests_per_second]);
  updateContent("hot", rows ? createTable(["Repository", "Requests/s"], rows, "No node reports a busy repository.") : createNote("Unknown."));
  return ratesByNode;
}

/**
 * Uses the node's own clock, so a delayed response does not distort the rates.
 * @param {NodeTraffic | undefined} before
 * @param {NodeTraffic} after
 * @returns {(Rates & {node: string, operation: string})[]} It is empty if the node has restarted.
 */
function computeRates(before, after) {
  const seconds = after.uptime_seconds - (before?.uptime_seconds ?? NaN);
  if (!before || !(seconds > 0)) return [];
  const rates = Object.entries(after.operations).map(([operation, current]) => {
    const earlier = before.operations[operation];
    return {
      node: after.id,
      operation,
      requests: (current.request_count - earlier.request_count) / seconds,
      errors: (current.error_count - earlier.error_count) / seconds,
      latencies: current.latency_counts.map((count, index) => (count - earlier.latency_counts[index]) / seconds),
    };
  });
  return rates.some(({ requests, errors }) => requests < 0 || errors < 0) ? [] : rates;
}

/**
 * @param {Rates[]} rates It must not be empty.
 * @returns {Rates}
 */
function sumRates(rates) {
  return rates.reduce((sum, { requests, errors, latencies }) => ({
    requests: sum.requests + requests,
    errors: sum.errors + errors,
    latencies: sum.latencies.map((rate, index) => rate + latencies[index]),
  }));
}

/**
 * @param {Map<string, Rates[]>} groups
 * @returns {Map<string, Rates>}
 */
function sumGroups(groups) {
  return new Map([...groups].map(([key, rates]) => [key, sumRates(rates)]));
}

/**
 * @param {Rates} total
 * @param {number} measuredNodeCount
 * @param {number} nodeCount
 */
function renderFigures(total, measuredNodeCount, nodeCount) {
  const hasRequests = total.requests > 0;
  const errorPercentage = Math.min((100 * total.errors) / total.requests, 100);
  updateContent(
    "traffic",
    createFigure("Requests per second", formatNumber(total.requests), `On ${formatNumber(measuredNodeCount)} of ${formatNumber(nodeCount)} nodes`),
    createFigure("Error rate", hasRequests ? `${formatNumber(errorPercentage)}%` : "–", "429, 5xx or aborted", total.errors > 0 ? "bad" : ""),
    createFigure("p99 latency", hasRequests ? describeP99(total) : "–", "Of all operations"),
  );
}

/**
 * @param {string} id
 * @param {string} subject
 * @param {(rates: Rates) => number} getValue It returns NaN for a gap.
 */
function renderChart(id, subject, getValue) {
  const samples = history.map(({ time, ratesByOperation }) => {
    const entries = [...ratesByOperation].map(([operation, rates]) => [operation, getValue(rates)]);
    return { time, values: Object.fromEntries(entries.filter(([, value]) => !Number.isNaN(value))) };
  });
  updateContent(id, ...createChart(subject, samples));
}

/**
 * @param {Rates} rates
 * @returns {string} The bucket that contains the 99th percentile.
 */
function describeP99({ requests, latencies }) {
  const index = latencies.findIndex((rate) => rate >= 0.99 * requests);
  if (index < 0) return `Over ${latencyBounds.at(-1)} s`;
  const [factor, unit] = latencyBounds[index] < 1 ? [1000, "ms"] : [1, "s"];
  return `${formatNumber(factor * (latencyBounds[index - 1] ?? 0))}–${formatNumber(factor * latencyBounds[index])} ${unit}`;
}

/**
 * Interpolates linearly within a bucket.
 * @param {Rates} rates
 * @returns {number} Milliseconds, or NaN without a request.
 */
function estimateP99({ requests, latencies }) {
  if (requests === 0) return NaN;
  const rank = 0.99 * requests;
  const index = latencies.findIndex((rate) => rate >= rank);
  if (index < 0) return 1000 * latencyBounds[latencyBounds.length - 1];
  const lowerBound = latencyBounds[index - 1] ?? 0;
  const lowerRate = latencies[index - 1] ?? 0;
  return 1000 * (lowerBound + ((latencyBounds[index] - lowerBound) * (rank - lowerRate)) / (latencies[index] - lowerRate));
}
