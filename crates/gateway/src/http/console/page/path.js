// The path of one key from the root to its leaf, found again with every picture. The key is kept in the page's
// address, so that a link shows another reader the same.

import { ask, byId, element, fill } from "./show.js";

let key = new URLSearchParams(location.hash.slice(1)).get("key");
let clusterTime;
/** The key whose search is under way. A refused one takes seconds, and is not sought again meanwhile. */
let sought;

const line = (label, text) => element("code", element("small", label), text);

function step({ level, low, high, version, group }, depth) {
  return element(
    "li",
    element("b", level === 0 ? "Leaf" : depth === 0 ? "Root" : `Level ${level}`),
    element("small", `group ${group} · version ${version}`),
    line("from ", low ?? "the first key"),
    line("to ", high ?? "the end"),
  );
}

function home({ group, leader, replicas }) {
  const followers = replicas.filter((address) => address !== leader).join(" ");
  return element(
    "li.home",
    element("b", `Group ${group}`),
    line("led by ", leader),
    line("with ", followers || "no other"),
  );
}

async function find() {
  if (sought === key) return;
  const wanted = (sought = key);
  const dated = wanted.replace(/\/now$/, `/${(clusterTime ?? Date.now()) * 1000}`);
  const steps = await ask(`console/path?${new URLSearchParams({ key: dated })}`).then(
    (found) => [...found.path.map(step), home(found)],
    (error) => [element("li.failed", error.message)],
  );
  if (wanted === key) {
    sought = undefined;
    fill("path", steps);
  }
}

export function seek(text) {
  byId("key").value = key = text;
  history.replaceState(null, "", `#${new URLSearchParams({ key })}`);
  find();
}

byId("key").value = key ?? "";
byId("seek").onsubmit = (event) => {
  event.preventDefault();
  seek(byId("key").value.trim());
};

/** Until the reader chooses, it follows the right edge of the hottest depot. */
export function followKey({ now_ms, heat }) {
  clusterTime = now_ms;
  if (!key) {
    key = `${heat[0]?.[0] ?? 1}/now`;
    byId("key").value ||= key;
  }
  find();
}
