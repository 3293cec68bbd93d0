// Turns the cumulative counters of the nodes into rate and latency charts.

import { createChart } from "./chart.js";
import { createTable, getElement } from "./dom.js";
import { createRepositoryLink } from "./repository.js";

/** @import { Histogram, Traffic } from "./api.js" */
/** @import { Sample } from "./chart.js" */

const MAX_SAMPLE_COUNT = 150;

/** @type {{time: number, traffic: Traffic} | undefined} */
let previous;
/** @type {{rate: Sample, latency: Sample}[]} */
let samples = [];

/**
 * @param {Traffic} traffic
 * @param {number} time Unix milliseconds.
 */
export function renderTraffic(traffic, time) {
  if (previous) {
    /** @type {(typeof samples)[number]} */
    const sample = { rate: { time, values: {} }, latency: { time, values: {} } };
    for (const [operation, histogram] of sumIncreases(previous.traffic, traffic)) {
      sample.rate.values[operation] = (1000 * histogram.request_count) / (time - previous.time);
      if (histogram.request_count > 0) sample.latency.values[operation] = 1000 * estimateQuantile(histogram, traffic.latency_bounds, 0.99);
    }
    samples = [...samples, sample].slice(-MAX_SAMPLE_COUNT);
  }
  previous = { time, traffic };
  getElement("rate-chart").replaceChildren(...createChart("Requests per second", samples.map((sample) => sample.rate)));
  getElement("latency-chart").replaceChildren(...createChart("p99 latency in milliseconds", samples.map((sample) => sample.latency)));
  const rows = traffic.hot_repos.map((repository) => [createRepositoryLink(repository.name), repository.requests_per_second]);
  getElement("hot").replaceChildren(createTable(["Repository", "Requests per second"], rows, "No repository is busy."));
}

/**
 * Adds up, by operation, the increases of the nodes that are in both samples and did not restart.
 * @param {Traffic} before
 * @param {Traffic} after
 * @returns {Map<string, Histogram>}
 */
function sumIncreases(before, after) {
  const earlierNodes = new Map(before.nodes.map((node) => [node.id, node.operations]));
  /** @type {Map<string, Histogram>} */
  const sums = new Map();
  for (const node of after.nodes) {
    for (const [operation, current] of Object.entries(node.operations)) {
      const earlier = earlierNodes.get(node.id)?.[operation];
      if (!earlier || earlier.request_count > current.request_count) continue;
      const sum = sums.get(operation);
      sums.set(operation, {
        request_count: (sum?.request_count ?? 0) + current.request_count - earlier.request_count,
        latency_counts: current.latency_counts.map((count, index) => (sum?.latency_counts[index] ?? 0) + count - earlier.latency_counts[index]),
      });
    }
  }
  return sums;
}

/**
 * Interpolates linearly within a bucket of a cumulative histogram.
 * @param {Histogram} histogram
 * @param {number[]} bounds
 * @param {number} quantile
 * @returns {number}
 */
function estimateQuantile({ request_count: total, latency_counts: counts }, bounds, quantile) {
  const rank = quantile * total;
  const index = counts.findIndex((count) => count >= rank);
  if (index < 0) return bounds[bounds.length - 1];
  const lowerBound = bounds[index - 1] ?? 0;
  const lowerCount = counts[index - 1] ?? 0;
  return lowerBound + ((bounds[index] - lowerBound) * (rank - lowerCount)) / (counts[index] - lowerCount);
}
