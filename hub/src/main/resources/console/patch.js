// Updates the page in place, so that a refresh keeps the focus, the selection and the scroll offsets.

/**
 * Makes `children` the content of the element `id`. If that removes the focused element, the focus goes to the other
 * button of its pager, or else to the end of its panel, so that the next key press cannot reach a button of another row.
 * @param {string} id @param {...Node} children
 */
export function setContent(id, ...children) {
  const element = /** @type {HTMLElement} */ (document.getElementById(id));
  const focused = /** @type {HTMLElement} */ (document.activeElement);
  const pager = focused.closest('.pager');
  patchChildren(element, children);
  if (document.activeElement === focused) {
    return;
  }
  const pagerButton = pager?.isConnected && !focused.isConnected ? pager.querySelector('button') : null;
  if (pagerButton) {
    pagerButton.focus({preventScroll: true});
    return;
  }
  const panelEnd = /** @type {HTMLElement} */ (element.parentElement?.lastElementChild);
  panelEnd.tabIndex = -1;
  (focused.isConnected ? focused : panelEnd).focus({preventScroll: true});
}

/**
 * A node is reused only for a node with the same tag and `data-key`.
 * @param {Node} node
 */
function getKey(node) {
  return `${node.nodeName} ${node instanceof HTMLElement ? node.dataset.key : ''}`;
}

/** @param {Node} parent @param {Node[]} newChildren */
function patchChildren(parent, newChildren) {
  const unusedByKey = Map.groupBy(parent.childNodes, getKey);
  const children = newChildren.map((newChild) => {
    const child = unusedByKey.get(getKey(newChild))?.shift();
    return child === undefined ? newChild : patchNode(child, newChild);
  });
  for (const child of [...unusedByKey.values()].flat()) {
    child.remove();
  }
  let next = parent.firstChild;
  for (const child of children) {
    if (child === next) {
      next = child.nextSibling;
    } else {
      parent.insertBefore(child, next);
    }
  }
}

/** @param {Node} node @param {Node} newNode */
function patchNode(node, newNode) {
  if (node instanceof HTMLElement && newNode instanceof HTMLElement) {
    for (const name of node.getAttributeNames().filter((name) => !newNode.hasAttribute(name))) {
      node.removeAttribute(name);
    }
    for (const {name, value} of newNode.attributes) {
      if (node.getAttribute(name) !== value) {
        node.setAttribute(name, value);
      }
    }
    node.onclick = newNode.onclick;
    patchChildren(node, [...newNode.childNodes]);
  } else if (node.nodeValue !== newNode.nodeValue) {
    node.nodeValue = newNode.nodeValue;
  }
  return node;
}
