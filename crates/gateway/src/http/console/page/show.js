// How numbers, colours and elements are made. Text goes into the page only as text, never as markup.

export const byId = (id) => document.getElementById(id);
export const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
export const peak = (numbers) => numbers.reduce((a, b) => Math.max(a, b), 0);

/** `element("li.problem", ...children)` */
export function element(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const made = document.createElement(tag);
  made.classList.add(...classes);
  made.append(...children);
  return made;
}

/** Leaves the page alone if nothing has changed, so that what a reader has selected stays selected. */
export function fill(id, children) {
  const old = byId(id).children;
  if (old.length !== children.length || children.some((child, i) => !child.isEqualNode(old[i]))) {
    byId(id).replaceChildren(...children);
  }
}

export const row = (selector, cells) => element("tr", ...cells.map((cell) => element(selector, cell)));

export function bar(share) {
  const made = element("div.bar");
  made.style.setProperty("--share", `${100 * share}%`);
  return made;
}

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
export const number = (n) => (n < 1e6 ? Math.round(n).toLocaleString("en") : compact.format(n));
export const count = (n, one, many = `${one}s`) => `${number(n)} ${Math.round(n) === 1 ? one : many}`;
export const percent = (share) => `${(100 * share).toFixed(share > 0 && share < 0.1 ? 1 : 0)}%`;
export const millis = (micros) => `${(micros / 1000).toFixed(micros < 1000 ? 2 : micros < 10000 ? 1 : 0)} ms`;

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${Number((bytes / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

const RAMP = [
  [29, 47, 76],
  [35, 96, 152],
  [44, 168, 178],
  [126, 226, 176],
  [240, 252, 214],
];
export const gradient = `linear-gradient(90deg, ${RAMP.map((stop) => `rgb(${stop})`)})`;

/** The colour of a load from 0 to 1. */
export function colour(load) {
  const at = load * (RAMP.length - 1);
  const i = Math.min(Math.floor(at), RAMP.length - 2);
  return `rgb(${RAMP[i].map((low, channel) => Math.round(low + (RAMP[i + 1][channel] - low) * (at - i)))})`;
}

/** Shows lines of text beside the pointer, or hides them if there are none. */
export function tip(event, lines) {
  const box = byId("tip");
  box.hidden = !lines;
  if (!lines) return;
  box.textContent = lines.filter(Boolean).join("\n");
  box.style.left = `${Math.min(event.clientX + 14, innerWidth - box.offsetWidth - 20)}px`;
  box.style.top = `${Math.min(event.clientY + 18, innerHeight - box.offsetHeight - 4)}px`;
}

export async function ask(url) {
  const response = await fetch(url, { signal: AbortSignal.timeout(30_000) });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}
