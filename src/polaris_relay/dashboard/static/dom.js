// Builds and updates DOM trees. Strings always become text nodes, never markup.

const SVG_TAGS = new Set(["svg", "path"]);

function setAttribute(element, name, value) {
  // The content security policy forbids the style attribute, but not the style object.
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}

const isPresent = (value) => value !== null && value !== undefined && value !== false;

/** Attributes and children that are null, undefined or false are omitted. */
export function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (isPresent(value)) setAttribute(element, name, value);
  }
  element.append(...children.flat(Infinity).filter(isPresent));
  return element;
}

/** Makes the children of `container` equal `content` in place, which keeps focus, hover and animations. */
export function updateContent(container, content) {
  updateChildren(container, createElement("div", {}, content));
}

const getKey = (node) => node?.dataset?.key;

/** A child with `data-key` keeps its element when others come and go, so the focus stays on its subject. */
function updateChildren(current, expected) {
  const expectedChildren = [...expected.childNodes];
  const expectedKeys = new Set(expectedChildren.map(getKey));
  const childrenByKey = new Map();
  for (const child of [...current.children].filter(getKey)) {
    if (expectedKeys.has(getKey(child))) childrenByKey.set(getKey(child), child);
    else child.remove();
  }
  expectedChildren.forEach((child, index) => {
    const occupant = current.childNodes[index] ?? null;
    const match = getKey(child) ? childrenByKey.get(getKey(child)) : !getKey(occupant) && occupant;
    if (!match || match !== occupant) current.insertBefore(match || child, occupant);
    if (match) updateNode(match, child);
  });
  while (current.childNodes.length > expectedChildren.length) current.lastChild.remove();
}

function updateNode(current, expected) {
  if (current.isEqualNode(expected)) return;
  // A reused IMG would show the previous alert's pixels until the new file has loaded.
  if (current.nodeName !== expected.nodeName || ["#text", "IMG"].includes(current.nodeName)) {
    current.replaceWith(expected);
    return;
  }
  for (const name of current.getAttributeNames()) {
    if (!expected.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of expected.attributes) {
    if (current.getAttribute(name) !== value) setAttribute(current, name, value);
  }
  updateChildren(current, expected);
}

/** Text between backticks is a command. */
export const renderCommands = (text) =>
  text?.split(/`([^`]+)`/).map((part, index) => (index % 2 ? createElement("code", {}, part) : part));

/** `entries` holds [class name, label] pairs. */
export function renderLegend(entries) {
  const renderEntry = ([className, label]) =>
    createElement("span", {}, createElement("i", { class: `swatch ${className}` }), label);
  return createElement("div", { class: "legend" }, entries.map(renderEntry));
}
