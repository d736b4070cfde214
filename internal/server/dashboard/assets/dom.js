// Builds elements. A string is only ever a text node, so nothing here needs escaping.

export const byId = (id) => document.getElementById(id);

function build(element, { style, on, ...attributes }, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  Object.assign(element.style, style); // the security policy forbids the style attribute
  for (const [event, listener] of Object.entries(on ?? {})) {
    element.addEventListener(event, listener);
  }
  return fill(element, children);
}

export const html = (tag, attributes = {}, ...children) =>
  build(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// fill replaces an element's children. Lists are flattened, and false and null left out.
export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child !== false && child != null));
  return element;
}

export const faint = (...text) => html("span", { class: "faint" }, text);
export const empty = (text) => html("p", { class: "empty" }, text);
export const swatch = (background) => html("span", { class: "swatch", style: { background } });

// table takes its columns as [heading, class], and each row as a list of cells.
export function table(columns, rows) {
  const cell = (tag, content, i) => html(tag, { class: columns[i][1] ?? "" }, content);
  const row = (tag, cells) => html("tr", {}, cells.map((content, i) => cell(tag, content, i)));
  return html("table", {},
    html("thead", {}, row("th", columns.map(([heading]) => heading))),
    html("tbody", {}, rows.map((cells) => row("td", cells))));
}

// showTips follows the pointer over an element with the lines that describe returns, if it returns any.
export function showTips(element, describe) {
  const tip = byId("tip");
  element.addEventListener("pointerleave", () => (tip.hidden = true));
  element.addEventListener("pointermove", (event) => {
    const lines = describe(pointIn(element, event));
    tip.hidden = !lines;
    if (lines) {
      fill(tip, lines.map((line) => html("div", {}, line)));
      tip.style.left = `${Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 20)}px`;
      tip.style.top = `${Math.min(event.clientY + 16, innerHeight - tip.offsetHeight - 8)}px`;
    }
  });
}

export function pointIn(element, event) {
  const box = element.getBoundingClientRect();
  return { x: event.clientX - box.left, y: event.clientY - box.top };
}
