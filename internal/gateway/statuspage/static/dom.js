// Builds and updates elements. A string child always becomes a text node, never markup.

import { formatCodePoint, formatNumber } from "./format.js";

/** @typedef {Element | string} Child */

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
// These are invisible or reorder text, so with them one name can look like another.
const INVISIBLE_CHARACTERS = /[\p{Bidi_Control}\u00ad\u200b\u2060\ufeff]/gu;

/**
 * @param {Child} child
 * @returns {Child}
 */
function escapeInvisibleCharacters(child) {
  return typeof child === "string" ? child.replace(INVISIBLE_CHARACTERS, (character) => `<${formatCodePoint(character)}>`) : child;
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...Child} children
 * @returns {Element}
 */
export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children.map(escapeInvisibleCharacters));
  return element;
}

/**
 * @param {string} text
 * @param {string} [className]
 * @returns {Element}
 */
export function createNote(text, className = "muted") {
  return createElement("p", { class: className }, text);
}

/**
 * @param {string} severity
 * @param {string} text
 * @returns {Element}
 */
export function createBadge(severity, text) {
  return createElement("span", { class: `badge ${severity}` }, text);
}

/**
 * @param {string} label
 * @param {string} value
 * @param {string} detail
 * @param {string} [severity]
 * @returns {Element}
 */
export function createFigure(label, value, detail, severity = "") {
  return createElement("div", { class: "card figure" }, createElement("h2", {}, label), createElement("strong", { class: severity }, value), createNote(detail));
}

/**
 * @param {[string, Child][]} properties
 * @returns {Element}
 */
export function createProperties(properties) {
  return createElement("dl", {}, ...properties.flatMap(([label, value]) => [createElement("dt", {}, label), createElement("dd", {}, value)]));
}

/**
 * @param {string[]} headings
 * @param {(Child | number)[][]} rows The text of the first cell identifies a row.
 * @param {string} emptyText Replaces a table without rows.
 * @returns {Element}
 */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  const attributes = rows[0].map((cell) => ({ class: typeof cell === "number" ? "number" : "" }));
  /** @type {(tag: string, values: (Child | number)[]) => Element} */
  const createRow = (tag, values) => {
    const cells = values.map((value, index) => createElement(tag, attributes[index], typeof value === "number" ? formatNumber(value) : value));
    return createElement("tr", { "data-key": `${tag} ${cells[0].textContent}` }, ...cells);
  };
  return createElement("table", {}, createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

/**
 * Makes the content of an element equal to children. It changes only what differs, which keeps
 * the focus, the selection and scroll positions.
 * @param {string} id
 * @param {...Child} children
 */
export function updateContent(id, ...children) {
  updateChildren(getElement(id), createElement("div", {}, ...children));
}

/**
 * @param {Node} node
 * @returns {string}
 */
function getKey(node) {
  return node.nodeName + (node instanceof Element ? node.getAttribute("data-key") : "");
}

/**
 * @param {Element} parent
 * @param {Element} template
 */
function updateChildren(parent, template) {
  const unused = Map.groupBy(parent.childNodes, getKey);
  const children = [...template.childNodes].map((child) => updateNode(unused.get(getKey(child))?.shift(), child));
  for (const node of [...unused.values()].flat()) node.remove();
  const selectedNode = getSelection()?.anchorNode ?? null;
  let position = parent.firstChild;
  for (const child of children) {
    // A moved node loses the focus and the selection, so its siblings move instead.
    if (child === position || child.contains(document.activeElement) || child.contains(selectedNode)) position = child.nextSibling;
    else parent.insertBefore(child, position);
  }
  // The focused child and the selected one may have changed their order.
  children.forEach((child, index) => {
    if (parent.childNodes[index] !== child) parent.insertBefore(child, parent.childNodes[index]);
  });
}

/**
 * @param {ChildNode | undefined} node
 * @param {ChildNode} template
 * @returns {ChildNode}
 */
function updateNode(node, template) {
  if (!node) return template;
  if (node.isEqualNode(template)) return node;
  if (node instanceof Element && template instanceof Element) {
    for (const name of node.getAttributeNames()) if (!template.hasAttribute(name)) node.removeAttribute(name);
    for (const { name, value } of template.attributes) node.setAttribute(name, value);
    updateChildren(node, template);
  } else {
    node.nodeValue = template.nodeValue;
  }
  return node;
}
