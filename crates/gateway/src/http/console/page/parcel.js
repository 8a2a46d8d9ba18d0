// A parcel's scans at all depots, from the parcel index.

import { ask, byId, element, fill, row } from "./show.js";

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
    scans.map(({ key, value }) => row("td", [key, value])),
  );
};
