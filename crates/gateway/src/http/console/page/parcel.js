// A parcel's scans at all depots, from the parcel index.

import { ask, byId, element, fill } from "./show.js";

const row = (...cells) => element("tr", ...cells.map((cell) => element("td", String(cell))));

byId("find-parcel").onsubmit = async (event) => {
  event.preventDefault();
  const id = byId("parcel").value.trim();
  fill("parcel-note", [element("span", "Looking…")]);
  const { scans, note } = await ask(`console/parcel?${new URLSearchParams({ id })}`).catch((error) => ({
    scans: [],
    note: error.message,
  }));
  if (id !== byId("parcel").value.trim()) return;
  fill("parcel-note", [element("span", note)]);
  fill(
    "scans",
    scans.map(({ key, value }) => row(key, value)),
  );
};
