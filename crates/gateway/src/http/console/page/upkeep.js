// Each node's release and disk, the repairs that are under way, the last backup, and the audit trail.

import { bar, byId, count, element, fill, number, percent, row, size, sum } from "./show.js";

const UNKNOWN = "–";
/** In milliseconds. An age is given in the largest of these of which it has two. */
const SPANS = [
  ["day", 86_400_000],
  ["hour", 3_600_000],
  ["minute", 60_000],
];

function age(ms) {
  const [unit, length] = SPANS.find(([, length]) => ms >= 2 * length) ?? ["second", 1000];
  return count(Math.floor(ms / length), unit);
}

function nodeRow({ address, zone, figures }) {
  if (!figures) return row("td.danger", [address, zone, "down", UNKNOWN, UNKNOWN, UNKNOWN]);
  const { release, records, bytes, free_bytes, is_full } = figures;
  const free = `${free_bytes === null ? UNKNOWN : size(free_bytes)}${is_full ? ", full" : ""}`;
  const cells = [address, zone, release ?? UNKNOWN, number(records), size(bytes), free];
  return row(is_full ? "td.warning" : "td", cells);
}

function drawNodes(nodes) {
  const isWell = ({ figures }) => Boolean(figures && !figures.is_full);
  fill("nodes", [
    row("th", ["address", "zone", "release", "records", "data", "disk free"]),
    ...nodes.toSorted((a, b) => isWell(a) - isWell(b)).map(nodeRow),
  ]);
  const known = nodes.map((node) => node.figures?.release).filter(Boolean);
  byId("nodes-note").textContent = [...Map.groupBy(known, (release) => release)]
    .map(([release, some]) => `${number(some.length)} on ${release}`)
    .join(" · ");
}

function drawRepairs(repairs) {
  const [copied, all] = ["copied", "all"].map((field) => sum(repairs.map((repair) => repair[field])));
  byId("repairs-note").textContent = repairs.length
    ? `${count(repairs.length, "group")}, ${percent(copied / Math.max(1, all))} of ${size(all)} copied`
    : "none is under way";
  const item = ({ name, to, copied, all }) =>
    element(
      "li",
      `${name} → ${to.join(", ")} `,
      element("small", `${size(copied)} of ${size(all)}`),
      bar(copied / Math.max(1, all)),
    );
  fill("repairs", repairs.map(item));
}

function drawActs(acts) {
  const note = acts?.length ? "the latest first; rightlink audit prints all" : "no act has been recorded";
  byId("acts-note").textContent = acts ? note : "not available; rightlink audit says why";
  const rows = (acts ?? []).map((cells) => row("td", cells));
  fill("acts", rows.length ? [row("th", ["time", "who", "action", "what"]), ...rows] : []);
}

export function drawUpkeep({ upkeep: { nodes, repairs, backup_age_ms, parcel_index, acts } }) {
  drawNodes(nodes);
  drawRepairs(repairs);
  drawActs(acts);
  byId("parcel-index").textContent = `It is ${parcel_index ?? "off"}.`;
  byId("backup").textContent = backup_age_ms === null ? "None reported" : `${age(backup_age_ms)} old`;
  byId("backup").classList.toggle("warning", backup_age_ms === null);
}
