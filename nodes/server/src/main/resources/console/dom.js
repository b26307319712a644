// All content reaches the page as text nodes and attribute values, so no name or symbol can become markup.

/** @typedef {Record<string, string | number>} Attributes */

const DEFAULT_WIDTH = 300;
const SVG_TAGS = new Set(["svg", "g", "path", "line", "circle", "text", "title"]);

/**
 * @param {string} tag
 * @param {Attributes} attributes
 * @param {...(Node | string)} children
 * @returns {Element}
 */
export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  const element = document.getElementById(id);
  if (element === null) {
    throw new Error(`the page has no element with id ${id}`);
  }
  return element;
}

/**
 * Drawings use one unit per pixel, so that their text has the same size on every screen.
 *
 * @param {string} selector
 * @returns {number} the width of the first match in pixels
 */
export function getContentWidth(selector) {
  return Math.round(document.querySelector(selector)?.getBoundingClientRect().width || DEFAULT_WIDTH);
}

/**
 * Makes the content of an element equal to `children`. Existing nodes are kept where possible, because replacing them
 * would lose the focus, a tooltip or a click in progress.
 *
 * @param {string} id
 * @param {Node[]} children
 */
export function renderContent(id, children) {
  updateChildren(getElement(id), children);
}

/**
 * @param {Element} parent
 * @param {Node[]} children
 */
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const existing = parent.childNodes[index];
    if (existing === undefined) {
      parent.append(child);
    } else if (existing instanceof Element && child instanceof Element && existing.tagName === child.tagName) {
      updateElement(existing, child);
    } else if (!existing.isEqualNode(child)) {
      existing.replaceWith(child);
    }
  });
  while (parent.childNodes.length > children.length) {
    parent.lastChild?.remove();
  }
}

/**
 * @param {Element} target
 * @param {Element} source
 */
function updateElement(target, source) {
  for (const name of new Set([...target.getAttributeNames(), ...source.getAttributeNames()])) {
    // The user, not the page, opens and closes a details element.
    const value = (name === "open" ? target : source).getAttribute(name);
    if (value === null) {
      target.removeAttribute(name);
    } else if (value !== target.getAttribute(name)) {
      target.setAttribute(name, value);
    }
  }
  updateChildren(target, [...source.childNodes]);
}
