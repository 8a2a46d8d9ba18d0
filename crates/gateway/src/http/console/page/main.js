// Asks for one picture after another, and has each part of the page draw it. The machine sets the pace.

import { drawFigures } from "./figures.js";
import { drawFleet } from "./fleet.js";
import { drawHeat } from "./heat.js";
import "./parcel.js";
import { followKey } from "./path.js";
import { ask, byId, count, element, fill, number } from "./show.js";
import { drawUpkeep } from "./upkeep.js";

const OTHERS_OFFERED = 3;
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Advice has its commands between backticks. */
const prose = (text) => text.split("`").map((part, i) => (i % 2 ? element("code", part) : part));

function setVerdict(tone, text) {
  Object.assign(byId("verdict"), { className: tone, textContent: text });
  document.title = `${text} · Rightlink`;
}

function drawHeading(picture) {
  let { cluster, records, nodes_by_level, period_ms, problems, activities } = picture;
  byId("summary").textContent = [
    `cluster ${cluster}`,
    count(records, "record"),
    `nodes by level ${nodes_by_level.map(number).reverse().join(" › ")}`,
    `every ${Math.round(period_ms / 1000)} s`,
  ].join("  ·  ");
  if (picture.groups_stopped > 0 || picture.keys_blocked) setVerdict("danger", "Some keys are refused");
  else if (problems.length > 0) setVerdict("warning", "Serving, but needs attention");
  else setVerdict("good", "All is well");
  // The keys of a stopped group are shown with the heat.
  problems = problems.map((text) => text.split(/ (?:Its|Their) keys: /)[0]);
  fill("news", [
    ...problems.map((text) => element("li.problem", ...prose(text))),
    ...activities.map((text) => element("li", ...prose(text))),
  ]);
}

// What was last seen stays, dimmed. Every other machine serves the same console.
function drawLoss(error, last) {
  const others = (last?.machines ?? []).filter(
    ({ state, address }) => state === "up" && address !== location.host,
  );
  const links = others
    .slice(0, OTHERS_OFFERED)
    .map(({ address }) => Object.assign(element("a", address), { href: `//${address}/` }));
  const reason = error.name === "Error" ? error.message : "This machine does not answer.";
  fill("lost", [
    element("span", `${reason} Trying again.${links.length ? " Or ask another:" : ""}`),
    ...links,
  ]);
  setVerdict("danger", "Not live");
}

let last;
for (;;) {
  // A tab that nobody looks at costs the cluster nothing.
  while (document.hidden) await pause(500);
  const picture = await ask("console/picture").catch((error) => drawLoss(error, last));
  byId("lost").hidden = Boolean(picture);
  if (picture) {
    last = picture;
    [drawHeading, drawFigures, drawFleet, drawHeat, drawUpkeep, followKey].forEach((draw) => draw(picture));
  }
  await pause(picture ? 100 : 1000);
}
