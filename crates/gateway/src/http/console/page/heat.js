// Where requests land: depots from left to right, and in each its keys from the newest down to the oldest.

import { seek } from "./path.js";
import { byId, colour, count, element, fill, number, peak, percent, sum, tip } from "./show.js";

/** How much of the heat is still shown after a second. A cold place is sampled only now and then. */
const FADE = 0.75;
const UNTOUCHED = 0.05;
const FORGOTTEN_AFTER_MS = 300_000;
const MOST_DEPOTS = 8192;
const DEPOTS_LISTED = 3;
const RANGES_LISTED = 6;
/** In pixels. */
const [LEFT, BARS, ROW, NARROWEST, WIDEST, LABEL_SPACE] = [84, 66, 17, 3, 60, 56];

const canvas = byId("heat");
/** For each depot that has been seen: when, and the requests a second to its keys of each age. */
const depots = new Map();
let picture;
/** What is drawn. Neighbouring depots share a column if they are too many. */
let columns = [];
let width;

const span = (seconds) =>
  seconds < 60 ? `${seconds} s` : seconds < 3600 ? `${seconds / 60} min` : `${seconds / 3600} h`;
const ageNames = () => [...picture.age_bounds.map((bound) => `under ${span(bound)}`), "older"];
const nameOf = ({ first, last }) => (first === last ? `depot ${first}` : `depots ${first} to ${last}`);

function absorb({ heat, age_bounds, now_ms, period_ms }) {
  const kept = depots.size > 0 ? FADE ** (period_ms / 1000) : 0;
  for (const [depot, known] of depots) {
    known.rates = known.rates.map((rate) => rate * kept);
    const patience = depots.size > MOST_DEPOTS ? 0 : FORGOTTEN_AFTER_MS;
    if (now_ms - known.seen > patience) depots.delete(depot);
  }
  for (const [depot, age, requests] of heat) {
    const rates = depots.get(depot)?.rates ?? Array(age_bounds.length + 1).fill(0);
    rates[age] += (1 - kept) * requests;
    depots.set(depot, { seen: now_ms, rates });
  }
}

function arrange(room) {
  const sorted = [...depots.keys()].sort((a, b) => a - b);
  const share = Math.ceil(sorted.length / Math.max(1, room / NARROWEST));
  columns = [];
  for (let at = 0; at < sorted.length; at += share) {
    const some = sorted.slice(at, at + share);
    const rates = ageNames().map((_, age) => sum(some.map((depot) => depots.get(depot).rates[age])));
    columns.push({ first: some[0], last: some.at(-1), rates, total: sum(rates) });
  }
  width = Math.min(WIDEST, room / columns.length);
}

// Within a depot, older keys come first.
const isAtOrBefore = (a, b) => a.depot < b.depot || (a.depot === b.depot && a.age >= b.age);
const isRefused = ({ first, last }, age) =>
  picture.refused.some(
    ({ ends: [low, high] }) =>
      isAtOrBefore(low, { depot: last, age }) && isAtOrBefore({ depot: first, age }, high),
  );

function paint() {
  const pen = canvas.getContext("2d");
  const theme = getComputedStyle(canvas);
  const [dim, inset, danger] = ["--dim", "--inset", "--danger"].map((name) => theme.getPropertyValue(name));
  [canvas.width, canvas.height] = [
    canvas.clientWidth * devicePixelRatio,
    canvas.clientHeight * devicePixelRatio,
  ];
  pen.scale(devicePixelRatio, devicePixelRatio);
  arrange(canvas.clientWidth - LEFT);

  const [hottest, tallest] = [
    peak(columns.flatMap((column) => column.rates)),
    peak(columns.map((column) => column.total)),
  ];
  // Depots differ a thousandfold, so the colours go by the logarithm.
  const shade = (rate) => colour(Math.min(1, Math.log1p(rate) / Math.log1p(hottest)));
  const pixel = (x) => Math.round(x * devicePixelRatio) / devicePixelRatio;
  const box = (style, i, y, height) => {
    const [left, right] = [pixel(LEFT + i * width), pixel(LEFT + (i + 1) * width)];
    pen.fillStyle = style;
    pen.fillRect(left, y, right - left - 1, height);
  };
  const label = (text, x, y, textAlign) => {
    Object.assign(pen, {
      fillStyle: dim,
      font: `11px ${theme.fontFamily}`,
      textAlign,
      textBaseline: "middle",
    });
    pen.fillText(text, x, y);
  };

  const names = ageNames();
  names.forEach((name, age) => label(name, LEFT - 8, BARS + (age + 0.5) * ROW, "right"));
  label(`${number(tallest)} /s`, LEFT - 8, 7, "right");
  const axis = BARS + (names.length + 0.7) * ROW;
  label("depot", LEFT - 8, axis, "right");
  const labelEvery = Math.ceil(Math.max(LABEL_SPACE, 8 * `${columns.at(-1)?.last}`.length) / width);
  columns.forEach((column, i) => {
    const height = Math.max(1, ((BARS - 6) * column.total) / tallest);
    box(shade(column.total), i, BARS - 4 - height, height);
    column.rates.forEach((rate, age) => {
      const [hot, cold] = isRefused(column, age) ? [danger, `${danger}55`] : [shade(rate), inset];
      box(rate < UNTOUCHED ? cold : hot, i, BARS + age * ROW, ROW - 1);
    });
    if (i % labelEvery === 0 && i + labelEvery / 2 <= columns.length)
      label(column.first, LEFT + i * width, axis, "left");
  });
}

function describe() {
  const all = sum(columns.map((column) => column.total));
  const busiest = [...depots]
    .map(([depot, { rates }]) => [depot, sum(rates)])
    .toSorted((a, b) => b[1] - a[1])
    .slice(0, DEPOTS_LISTED)
    .map(([depot, rate]) => `${depot} (${number(rate)} /s, ${percent(rate / all)})`);
  byId("heat-note").textContent = picture.heat.length
    ? `requests by depot and by the age of their key · the busiest depots: ${busiest.join(", ")}`
    : "no requests for scans just now";
  const listed = picture.refused
    .slice(0, RANGES_LISTED)
    .map(({ group, keys }) => `refused in group ${group}: ${keys}`);
  const more = picture.ranges_refused - listed.length;
  fill(
    "refused",
    [...listed, ...(more > 0 ? [`and ${count(more, "more range")}`] : [])].map((text) => element("li", text)),
  );
}

function under({ offsetX, offsetY }) {
  const age = Math.max(0, Math.min(picture?.age_bounds.length, Math.floor((offsetY - BARS) / ROW)));
  return [columns[Math.floor((offsetX - LEFT) / width)], age];
}

canvas.onpointermove = (event) => {
  const [column, age] = under(event);
  tip(
    event,
    column && [
      `${nameOf(column)}: ${count(column.total, "request")} a second`,
      `${number(column.rates[age])} to keys of this age (${ageNames()[age]})`,
      isRefused(column, age) && "some of these keys are refused",
    ],
  );
};
canvas.onpointerleave = (event) => tip(event);
canvas.onclick = (event) => {
  const [column, age] = under(event);
  if (!column) return;
  const newest = () => new Date(picture.now_ms - 1000 * picture.age_bounds[age - 1]).toISOString();
  seek(`${column.first}/${age === 0 ? "now" : newest()}`);
};
new ResizeObserver(() => picture && paint()).observe(canvas);

export function drawHeat(latest) {
  picture = latest;
  absorb(picture);
  paint();
  describe();
}
