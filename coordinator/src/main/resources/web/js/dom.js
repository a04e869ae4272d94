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

/**
 * Makes `children` the content of `parent`. It reuses nodes, so focus, selection and scroll offsets survive. A node is
 * reused only for the same subject: the same `data-key` attribute, link destination or button label.
 */
export function updateChildren(parent, ...children) {
  const focused = document.activeElement;
  patchChildren(parent, createElement("div", {}, children));
  if (focused !== document.activeElement && focused.isConnected) {
    // A node loses the focus when it is moved.
    focused.focus({ preventScroll: true });
  }
}

function getIdentity(node) {
  const subject = node.dataset?.key ?? node.getAttribute?.("href") ?? (node.nodeName === "BUTTON" && node.textContent);
  return `${node.nodeName} ${node.classList?.[0]} ${subject}`;
}

function patchChildren(target, source) {
  const unused = new Map();
  for (const node of target.childNodes) {
    const identity = getIdentity(node);
    unused
      .set(identity, unused.get(identity) ?? [])
      .get(identity)
      .push(node);
  }
  const pairs = [...source.childNodes].map((expected) => [unused.get(getIdentity(expected))?.shift(), expected]);
  unused.forEach((nodes) => nodes.forEach((node) => node.remove()));
  let next = target.firstChild;
  for (const [actual, expected] of pairs) {
    if (actual === next) {
      next = next.nextSibling;
    } else {
      target.insertBefore(actual ?? expected, next);
    }
    if (actual instanceof Element) {
      patchElement(actual, expected);
    } else if (actual && actual.data !== expected.data) {
      actual.data = expected.data;
    }
  }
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
