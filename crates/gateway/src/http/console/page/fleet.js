// Machines and groups. A few machines get a card each, and a thousand a small square, by zone.

import { bar, byId, colour, count, element, gradient, number, peak, size, tip } from "./show.js";

const MOST_CARDS = 18;
const MOST_ZONES = 12;
/** In pixels: what the squares of one kind may cover, and the least side on which a number fits. */
const AREA = 100_000;
const NAMED_SIDE = 30;
/** The roster's group has the first number of each era. See `core/src/roster/identity/era.rs`. */
const holdsRoster = (id) => id % 1_000_000 === 0;
const TROUBLES = {
  down: "down",
  empty: "lost its disk",
  full: "disk full",
  draining: "draining",
  weak: "a replica short",
  stopped: "not serving",
};

const panel = byId("machines").parentElement;
panel.style.setProperty("--ramp", gradient);

/** For each card or square: its machine or group, with `lines` for a tip and its `kin` of the other kind. */
let things = new Map();
let pointer;

function point() {
  const thing =
    pointer &&
    things.get(document.elementFromPoint(pointer.clientX, pointer.clientY)?.closest(".cell, .card"));
  const kin = new Set(thing?.kin());
  panel.classList.toggle("pointing", Boolean(thing));
  things.forEach((other, shown) => shown.classList.toggle("kin", other === thing || kin.has(other.subject)));
  tip(pointer, thing?.lines());
}
panel.onpointermove = (event) => ((pointer = event), point());
panel.onpointerleave = () => ((pointer = undefined), point());

const requestsOf = (machine) => machine.figures?.requests ?? 0;
const sideFor = (things) => Math.max(6, Math.min(NAMED_SIDE, Math.floor(Math.sqrt(AREA / things.length))));

function card(machine, load) {
  const { address, state, figures } = machine;
  const headline =
    state === "up" ? [number(figures.requests), element("small", " a second")] : [TROUBLES[state]];
  const note = figures ? count(figures.records, "record") : "no figures";
  return element(
    `div.card.${state}`,
    element("code", address),
    element("b", ...headline),
    element("small", note),
    bar(load),
  );
}

function square({ state }, load, name) {
  const made = name ? element(`div.cell.named.${state}`, name) : element(`div.cell.${state}`);
  made.style.setProperty("--load", colour(Math.sqrt(load)));
  made.classList.toggle("bright", load > 0.2);
  return made;
}

function squares(shown, side) {
  const made = element("div.cells", ...shown);
  made.style.setProperty("--side", `${side}px`);
  return made;
}

function drawMachines(machines, groups) {
  const [busiest] = machines.toSorted((a, b) => requestsOf(b) - requestsOf(a));
  const draw = (shape) => (machine) => {
    const { id, address, zone, state, figures } = machine;
    const shown = shape(machine, requestsOf(machine) / Math.max(1, requestsOf(busiest)));
    const kin = () => groups.filter((group) => group.members.includes(id));
    const lines = () => [
      [address, zone && `zone ${zone}`, TROUBLES[state]].filter(Boolean).join(" · "),
      figures && `${count(figures.requests, "request")} a second, ${figures.busy_percent}% busy`,
      figures && `${count(figures.records, "record")}, ${size(figures.bytes)}`,
      `in groups ${kin()
        .map((group) => group.id)
        .join(", ")}`,
    ];
    things.set(shown, { subject: machine, kin, lines });
    return shown;
  };
  const zones = [...Map.groupBy(machines, (machine) => machine.zone)].sort(([a], [b]) => a.localeCompare(b));
  const block = (some) => squares(some.map(draw(square)), sideFor(machines));
  if (machines.length <= MOST_CARDS) {
    byId("machines").replaceChildren(element("div.cards", ...machines.map(draw(card))));
  } else if (zones.length > 1 && zones.length <= MOST_ZONES) {
    byId("machines").replaceChildren(
      ...zones.map(([zone, some]) => element("div.zone", element("small", zone || "no zone"), block(some))),
    );
  } else {
    byId("machines").replaceChildren(block(zones.flatMap(([, some]) => some)));
  }
  const up = `${number(machines.filter((machine) => machine.figures).length)} of ${number(machines.length)} up`;
  const isTelling = machines.length > MOST_CARDS && requestsOf(busiest) > 0;
  byId("machines-note").textContent = isTelling
    ? `${up} · the busiest is ${busiest.address}, with ${count(requestsOf(busiest), "request")} a second`
    : up;
}

function drawGroups(groups, machines) {
  const [most, side] = [Math.max(1, peak(groups.map((group) => group.requests))), sideFor(groups)];
  const draw = (group) => {
    const { id, state, leader, members, requests, records } = group;
    const shown = square(
      group,
      requests / most,
      side === NAMED_SIDE && (holdsRoster(id) ? "R" : `${id}`),
    );
    const kin = () => machines.filter((machine) => members.includes(machine.id));
    const lines = () => [
      [holdsRoster(id) ? "The roster's group" : `Group ${id}`, TROUBLES[state]]
        .filter(Boolean)
        .join(" · "),
      !holdsRoster(id) &&
        records !== null &&
        `${count(requests, "request")} a second, ${count(records, "record")}`,
      ...kin().map(
        (machine) =>
          `${machine.address}  ${machine.id === leader ? "leads" : (TROUBLES[machine.state] ?? "")}`,
      ),
    ];
    things.set(shown, { subject: group, kin, lines });
    return shown;
  };
  byId("groups").replaceChildren(squares(groups.map(draw), side));
  // As `rightlink status` counts them.
  const ofTree = groups.filter((group) => !holdsRoster(group.id));
  const weak = ofTree.filter((group) => group.state === "weak").length;
  const serving = `${number(ofTree.filter((group) => group.leader !== null).length)} of ${number(ofTree.length)} serving`;
  byId("groups-note").textContent = weak ? `${serving}, ${number(weak)} of them a replica short` : serving;
}

export function drawFleet({ machines, groups }) {
  things = new Map();
  drawMachines(machines, groups);
  drawGroups(groups, machines);
  if (pointer) point();
}
