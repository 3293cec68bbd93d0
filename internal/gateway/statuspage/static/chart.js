// Draws a time series chart as SVG.

import { createElement, createNote } from "./dom.js";
import { formatNumber } from "./format.js";

/**
 * A series without a value in a sample has a gap there.
 * @typedef {{time: number, values: Record<string, number>}} Sample
 */

const WIDTH = 380;
const HEIGHT = 160;
const PLOT = { left: 48, right: WIDTH - 6, top: 8, bottom: HEIGHT - 22 };
const TICK_COUNT = 4;

/**
 * @param {string} subject A plural noun.
 * @param {Sample[]} samples Oldest first.
 * @returns {Element[]}
 */
export function createChart(subject, samples) {
  const names = [...new Set(samples.flatMap((sample) => Object.keys(sample.values).filter((name) => sample.values[name] > 0)))].sort();
  if (samples.length < 2) return [createNote("Collecting samples…")];
  if (names.length === 0) return [createNote(`No ${subject} were measured since ${new Date(samples[0].time).toLocaleTimeString()}.`)];

  const first = samples[0];
  const last = samples[samples.length - 1];
  const step = chooseStep(Math.max(...samples.flatMap((sample) => Object.values(sample.values))) / TICK_COUNT);
  /** @type {(time: number) => number} */
  const scaleTime = (time) => PLOT.left + ((time - first.time) / (last.time - first.time)) * (PLOT.right - PLOT.left);
  /** @type {(value: number) => number} */
  const scaleValue = (value) => PLOT.bottom - (value / (step * TICK_COUNT)) * (PLOT.bottom - PLOT.top);

  const svg = createElement("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": `Chart of ${subject}` });
  for (let tick = 0; tick <= TICK_COUNT; tick++) {
    const y = scaleValue(tick * step);
    svg.append(
      createElement("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
      createElement("text", { x: PLOT.left - 6, y: y + 4, "text-anchor": "end" }, formatNumber(tick * step)),
    );
  }
  svg.append(
    createElement("text", { x: PLOT.left, y: HEIGHT - 4 }, new Date(first.time).toLocaleTimeString()),
    createElement("text", { x: PLOT.right, y: HEIGHT - 4, "text-anchor": "end" }, new Date(last.time).toLocaleTimeString()),
  );
  for (const name of names) {
    // "h0" draws a dot for a value between two gaps.
    const commands = samples.map(({ time, values }, index) =>
      name in values ? `${index > 0 && name in samples[index - 1].values ? "L" : "M"}${scaleTime(time)} ${scaleValue(values[name])}h0` : "",
    );
    svg.append(createElement("path", { class: `series-${name}`, d: commands.join("") }));
  }
  return [svg, createLegend(names, last)];
}

/**
 * @param {string[]} names
 * @param {Sample} last
 * @returns {Element}
 */
function createLegend(names, last) {
  const entries = names.map((name) =>
    createElement("span", {}, createElement("span", { class: `series-${name}` }, "● "), `${name} ${name in last.values ? formatNumber(last.values[name]) : "–"}`),
  );
  return createElement("div", { class: "legend" }, ...entries);
}

/**
 * Returns the smallest round number that is at least minimum.
 * @param {number} minimum
 * @returns {number}
 */
function chooseStep(minimum) {
  const magnitude = 10 ** Math.floor(Math.log10(minimum));
  return magnitude * ([1, 1.5, 2, 2.5, 5].find((factor) => factor * magnitude >= minimum) ?? 10);
}
