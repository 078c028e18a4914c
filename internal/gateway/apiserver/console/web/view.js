// Tables and charts. Whatever came from an agent or a service becomes a text node, and never markup.

export const $ = (id) => document.getElementById(id);

const spell = (c) => `\\u{${c.codePointAt(0).toString(16)}}`;
const inOrder = (child) => (typeof child === "string" ? child.replace(/\p{Bidi_Control}/gu, spell) : child);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children.map(inOrder));
  return node;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
export const span = (name, ...children) => html("span", { class: name }, ...children);

// visible spells out the characters that would hide or reorder an agent's text.
export const visible = (text) => text.replace(/(?! )[\p{C}\p{Z}]/gu, spell);
export const json = (value) => visible(JSON.stringify(value));
export const link = (workflow) => (workflow ? html("a", { class: "name", href: `#${new URLSearchParams({ workflow })}` }, visible(workflow)) : "");
export const button = (label, attributes, onclick) => Object.assign(html("button", attributes, label), { onclick });
export const person = (by) => (by ?? "").replace(/^:/, ""); // without tokens, nothing comes before the colon

export const count = (n) => Math.round(n).toLocaleString("en");

export function duration(ms) {
  if (ms < 10) return `${ms.toFixed(1)} ms`;
  if (ms < 1000) return `${ms.toFixed(0)} ms`;
  return ms < 120_000 ? `${(ms / 1000).toFixed(1)} s` : `${count(ms / 60_000)} min`;
}

export const word = (name) => span(name, name.toLowerCase().replaceAll("_", " "));
export const clock = (ms) => `${new Date(ms).toLocaleString("sv")}.${String(ms % 1000).padStart(3, "0")}`; // as ISO 8601, in local time
export const row = (tag, cells) => html("tr", {}, ...cells.map((cell) => html(tag, {}, ...[cell ?? ""].flat())));

// patch changes only what differs, so that a selection, the focus, a scrolled box and a click all survive a refresh.
// A button names its subject in data-about, so that it is replaced, and loses the focus, when another row takes its place.
function patch(parent, fresh) {
  const shown = [...parent.childNodes];
  fresh.forEach((next, i) => {
    if (!shown[i]) return parent.append(next);
    if (!shown[i].cloneNode().isEqualNode(next.cloneNode())) return shown[i].replaceWith(next);
    shown[i].onclick = next.onclick;
    patch(shown[i], [...next.childNodes]);
  });
  shown.slice(fresh.length).forEach((extra) => extra.remove());
}

export const replace = (id, ...children) => patch($(id), [...html("div", {}, ...children).childNodes]);

export function table(id, headings, rows, whenEmpty) {
  const fresh = rows.map((cells) => row("td", cells));
  if (rows.length > 0) fresh.unshift(row("th", headings));
  else if (whenEmpty) fresh.push(row("th", [whenEmpty]));
  replace(id, ...fresh);
}

const chartMs = 60_000;
const colours = ["blue", "amber"];

// chart returns a function that plots one more value for each name. Null is a gap.
export function chart(id, names) {
  let samples = [];
  const format = (value) => (value === null ? "–" : value < 100 ? value.toFixed(1) : count(value));
  return (...values) => {
    const now = performance.now();
    samples = [...samples.filter((sample) => now - sample.at < chartMs), { at: now, values }];
    const top = Math.max(1, ...samples.flatMap((sample) => sample.values));
    const trace = (i) =>
      samples.map(({ at, values }, n) => {
        const point = `${100 - (100 * (now - at)) / chartMs},${100 - (100 * values[i]) / top}`;
        return values[i] === null ? "" : (samples[n - 1]?.values[i] ?? null) === null ? `M${point}h0` : `L${point}`;
      });
    const lines = names.map((_, i) => svg("path", { class: colours[i], d: trace(i).join("") }));
    $(id).replaceChildren(
      ...names.map((name, i) => span(`figure ${colours[i]}`, html("b", {}, format(values[i])), ` ${name}`)),
      svg("svg", { class: "chart", viewBox: "0 0 100 100", preserveAspectRatio: "none" }, ...lines),
      html("p", { class: "note" }, `The last minute, from 0 to ${format(top)}`),
    );
  };
}
