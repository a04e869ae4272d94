// Element construction. Strings always become text nodes: no module parses markup.

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") {
      element[name] = value;
    } else if (value !== false && value !== undefined) {
      element.setAttribute(name, value);
    }
  }
  element.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

/** Creates an HTML element. `children` may be nested in arrays; false, null and undefined are omitted. */
export function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** Makes `children` the content of `parent`. It reuses nodes, so focus, selection and scroll offsets survive. */
export function updateChildren(parent, ...children) {
  patchChildren(parent, createElement("div", {}, children));
}

function patchChildren(target, source) {
  const expectedNodes = [...source.childNodes];
  [...target.childNodes].slice(expectedNodes.length).forEach((node) => node.remove());
  expectedNodes.forEach((expected, index) => {
    const actual = target.childNodes[index];
    if (!actual) {
      target.append(expected);
    } else if (actual.nodeName !== expected.nodeName) {
      actual.replaceWith(expected);
    } else if (actual instanceof Element) {
      patchElement(actual, expected);
    } else if (actual.data !== expected.data) {
      actual.data = expected.data;
    }
  });
}

function patchElement(target, source) {
  for (const name of target.getAttributeNames()) {
    // The user, not the view, sets "open" on a details element.
    if (name !== "open" && !source.hasAttribute(name)) {
      target.removeAttribute(name);
    }
  }
  for (const { name, value } of source.attributes) {
    if (target.getAttribute(name) !== value) {
      target.setAttribute(name, value);
    }
  }
  target.onclick = source.onclick;
  patchChildren(target, source);
}
