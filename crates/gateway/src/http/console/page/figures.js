// The figures of the whole cluster: a row of tiles with their recent past, and latency and hops in detail.

import { bar, byId, count, element, fill, millis, number, peak, percent, row, sum } from "./show.js";

const REMEMBERED = 60;
const UNKNOWN = "–";
const ratio = (part, whole) => (whole > 0 ? part / whole : 0);

// `read` gives a figure and a note on it. Rates take two pictures, so until then it gives nothing.
const TILES = [
  {
    id: "requests",
    title: "Requests a second",
    format: number,
    read: ({ rates }) =>
      rates && [sum(rates.kinds.map((kind) => kind.requests)), `${number(rates.failed)} failed or sent back`],
  },
  {
    id: "p99",
    title: "Latency, p99",
    format: millis,
    read({ rates }) {
      const slowest = rates?.kinds.toSorted((a, b) => b.p99 - a.p99)[0];
      return slowest?.p99 && [slowest.p99, `of ${slowest.kind}s, the slowest kind`];
    },
  },
  {
    id: "splits",
    title: "Splits a second",
    format: number,
    read: ({ rates, unposted }) =>
      rates && [
        rates.counters.leaf_splits + rates.counters.interior_splits,
        `${number(unposted)} unknown to their parent`,
      ],
  },
  {
    id: "stale",
    title: "Stale copies",
    format: percent,
    read: ({ rates }) =>
      rates && [
        ratio(rates.counters.copies_stale, rates.counters.copies_compared),
        `of ${number(rates.counters.copies_compared)} compared a second`,
      ],
  },
  {
    id: "mean-hops",
    title: "Extra hops a request",
    format: (mean) => mean.toFixed(3),
    read: ({ rates }) =>
      rates && [
        ratio(sum(rates.hops.map((requests, hops) => requests * hops)), sum(rates.hops)),
        `${count(rates.counters.moves_right + rates.counters.moves_followed, "misled search", "misled searches")} a second`,
      ],
  },
  {
    id: "ranges",
    title: "Refused ranges",
    format: number,
    isGrave: true,
    // A group with no replica up cannot say what it holds.
    read: ({ ranges_refused, groups_stopped, rates }) => [
      Math.max(ranges_refused, groups_stopped),
      groups_stopped
        ? `in ${count(groups_stopped, "group")}, ${number(rates?.refused ?? 0)} refusals/s`
        : "every key is served",
    ],
  },
].map((tile) => ({ ...tile, past: [] }));

function sparkline(past) {
  const shape = (tag, attributes, ...children) => {
    const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
    Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
    made.append(...children);
    return made;
  };
  const [top, right] = [peak(past), Math.max(1, past.length - 1)];
  const points = past.map((figure, i) => `${i},${97 - 80 * ratio(figure, top)}`).join(" ");
  return shape(
    "svg",
    { viewBox: `0 0 ${right} 100`, preserveAspectRatio: "none" },
    shape("polygon", { points: `0,100 ${points} ${right},100` }),
    shape("polyline", { points }),
  );
}

function drawTile(tile, picture) {
  const [figure, note] = tile.read(picture) || [];
  const isKnown = Number.isFinite(figure);
  if (isKnown) tile.past = [...tile.past, figure].slice(-REMEMBERED);
  return element(
    tile.isGrave && figure > 0 ? "div.tile.danger" : "div.tile",
    element("h2", tile.title),
    Object.assign(element("b", isKnown ? tile.format(figure) : UNKNOWN), { id: tile.id }),
    element("small", note ?? "not measured yet"),
    sparkline(tile.past),
  );
}

function drawLatency(kinds) {
  const cells = ({ kind, requests, p50, p99, p999 }) => [
    `${kind}s`,
    number(requests),
    ...[p50, p99, p999].map((micros) => (micros ? millis(micros) : UNKNOWN)),
  ];
  fill("latency", [
    row("th", ["", "a second", "p50", "p99", "p99.9"]),
    ...kinds.map((kind) => row("td", cells(kind))),
  ]);
}

function drawHops(requestsByHops) {
  const line = (requests, hops) => {
    const share = ratio(requests, sum(requestsByHops));
    return [
      element("small", hops === requestsByHops.length - 1 ? `${hops}+` : hops),
      bar(share),
      element("span", percent(share)),
    ];
  };
  fill("hops", requestsByHops.flatMap(line));
}

export function drawFigures(picture) {
  byId("tiles").replaceChildren(...TILES.map((tile) => drawTile(tile, picture)));
  drawLatency(picture.rates?.kinds ?? []);
  drawHops(picture.rates?.hops ?? []);
}
