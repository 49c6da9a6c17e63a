// Every element is built here. Strings become text nodes, so a pipeline's names are never markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

function fillElement(element, { style = {}, ...attributes }, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  Object.entries(style).forEach(([name, value]) => element.style.setProperty(name, value));
  element.append(...children.flat().filter(Boolean));
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvg(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

/** Replaces the children, unless that would clear a selection. The style sheet then marks them as paused. */
export function replaceContent(element, children) {
  const selection = getSelection();
  const isSelected = !selection.isCollapsed && selection.getRangeAt(0).intersectsNode(element);
  element.classList.toggle("paused", isSelected);
  if (!isSelected && !element.matches(":active")) {
    element.replaceChildren(...children.filter(Boolean));
  }
}

export const createCaption = (text) => createElement("p", { class: "muted" }, text);

/** Returns a table with a row of `headings` above `rows`, which are elements. */
export function createTable(headings, rows) {
  const headingRow = createElement("tr", {}, headings.map((heading) => createElement("th", {}, heading)));
  return createElement("table", {}, headingRow, rows);
}

/** Returns a large value, followed by its unit or its context. */
export function createHeadline(value, caption, valueClass = "") {
  return createElement(
    "p",
    { class: "headline" },
    createElement("strong", { class: valueClass }, value),
    createElement("span", { class: "muted" }, caption),
  );
}

/** Returns a list of [name, value] rows, without those that have no value. */
export function createDefinitions(rows) {
  const cells = rows
    .filter(([, value]) => value)
    .flatMap(([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value)]);
  return createElement("dl", {}, cells);
}
