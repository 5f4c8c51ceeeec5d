// Evaluated in the page. Returns a description of each text that is too small, off the page or overlapped.
() => {
  const MIN_FONT_SIZE_PX = 11;
  const MIN_OVERLAP_PX = 3;
  const root = document.querySelector("dialog[open]") ?? document.body;
  const faults = document.documentElement.scrollWidth > innerWidth ? ["the page scrolls sideways"] : [];
  const boxes = [];
  const walker = document.createTreeWalker(root, NodeFilter.SHOW_TEXT);
  while (walker.nextNode()) {
    const { data: text, parentElement } = walker.currentNode;
    const range = document.createRange();
    range.selectNode(walker.currentNode);
    for (let { left, right, top, bottom } of text.trim() ? range.getClientRects() : []) {
      for (let parent = parentElement; parent; parent = parent.parentElement) {
        if (getComputedStyle(parent).overflowY === "visible") continue;
        const clip = parent.getBoundingClientRect();
        [right, bottom] = [Math.min(right, clip.right), Math.min(bottom, clip.bottom)];
      }
      if (parseFloat(getComputedStyle(parentElement).fontSize) < MIN_FONT_SIZE_PX)
        faults.push(`small: ${text}`);
      if (left < 0 || right > innerWidth) faults.push(`off the page: ${text}`);
      for (const other of boxes.filter(({ node }) => node !== walker.currentNode)) {
        const width = Math.min(right, other.right) - Math.max(left, other.left);
        const height = Math.min(bottom, other.bottom) - Math.max(top, other.top);
        if (Math.min(width, height) > MIN_OVERLAP_PX) faults.push(`overlap: ${text} and ${other.text}`);
      }
      boxes.push({ node: walker.currentNode, text, left, right, top, bottom });
    }
  }
  return faults;
};
