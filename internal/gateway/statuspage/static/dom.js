// Builds elements. A string child always becomes a text node, never markup.

/** @typedef {Node | string} Child */

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {string} id
 * @returns {HTMLInputElement}
 */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

const SVG_TAGS = new Set(["svg", "line", "path", "text"]);

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...Child} children
 * @returns {Element}
 */
export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/**
 * @param {string} text
 * @returns {Element}
 */
export function createNote(text) {
  return createElement("p", { class: "muted" }, text);
}

/**
 * @param {string[]} headings
 * @param {(Child | number)[][]} rows
 * @param {string} emptyText Replaces a table without rows.
 * @returns {Element}
 */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  const attributes = rows[0].map((cell) => ({ class: typeof cell === "number" ? "number" : "" }));
  /** @type {(tag: string, cells: (Child | number)[]) => Element} */
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell, index) => createElement(tag, attributes[index], typeof cell === "number" ? formatNumber(cell) : cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

/**
 * @param {number} value
 * @returns {string}
 */
export function formatNumber(value) {
  return value.toLocaleString("en", value < 100 ? { maximumSignificantDigits: 3 } : { maximumFractionDigits: 0 });
}
