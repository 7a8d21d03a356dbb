// Changes a page in place. Nodes that stay keep their scroll position, selection and focus.

const keyOf = node => node.getAttribute?.('id');

// morph makes a node like next, whose children it may take. It leaves data-own elements as they are.
export function morph(node, next) {
  if (node.nodeType !== Node.ELEMENT_NODE) {
    if (node.data !== next.data) node.data = next.data;
  } else if (!node.hasAttribute('data-own') && !node.isEqualNode(next)) {
    for (const name of node.getAttributeNames()) if (!next.hasAttribute(name)) node.removeAttribute(name);
    for (const {name, value} of next.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
    morphChildren(node, [...next.childNodes]);
  }
}

// morphChildren matches children by id, and those without one by their order.
function morphChildren(parent, wanted) {
  const keys = new Set(wanted.map(keyOf));
  const keyed = new Map();
  for (const child of [...parent.children].filter(keyOf)) {
    if (keys.has(keyOf(child)) && !keyed.has(keyOf(child))) keyed.set(keyOf(child), child);
    else child.remove();
  }
  let at = parent.firstChild;
  const drop = () => {
    const dropped = at;
    at = at.nextSibling;
    dropped.remove();
  };
  for (const next of wanted) {
    let twin = keyed.get(keyOf(next));
    keyed.delete(keyOf(next));
    if (twin) {
      while (!keyOf(at)) drop();
      // Moving a node resets it, so the others go round the one that is in use.
      while (at !== twin && inUse(twin)) {
        const passed = at;
        at = at.nextSibling;
        parent.append(passed);
      }
    } else if (at && !keyOf(next) && !keyOf(at) && at.nodeName === next.nodeName) {
      twin = at;
    }
    if (twin) morph(twin, next);
    if (twin && twin === at) at = at.nextSibling;
    else parent.insertBefore(twin ?? next, at);
  }
  while (at) drop();
}

const inUse = node => node.contains(document.activeElement) || node.contains(getSelection().anchorNode);
