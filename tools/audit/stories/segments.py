"""Cold leaves are sealed into segments, which are then written above, split, cleared, copied, moved and expired, while machines fail."""

import json
import random
from time import sleep, time

from rig import FIRST, HOUR, Rig, key, now

from .feeds import Reader, judge
from .imports import Place, recorded_import, stored
from .steps import jolt, join, power_cut, settle_with_operator, story

# A group seals only what it has beyond 32,768 leaves. An import of less than 1 MiB is not spread, so one group gets them all.
IMPORTS, RECORDS = 4, 60_000


def shake(r: Rig) -> None:
    """Strikes the group that has the most records, or all machines."""
    if random.random() < 0.25:
        power_cut(r, share=random.choice([1, 0.5]))
    else:
        members = r.wait(r.groups, 20)[0]
        jolt(r, kinds=["kill", "kill", "reboot", "pause", "cut"], i=random.choice(members[:1] + members))
    r.settle(seconds=120)


def disturb(r: Rig, places: list[Place]) -> None:
    """Overwrites old records, deletes a range of them, and crowds one segment with late ones."""
    r.serial += 1
    turn, (depot, low, _) = r.serial, random.choice(places)
    crowd = [(depot, low + n * 1000, f"late{turn}") for n in range(600)]
    recorded_import(r, [(place, f"o{turn}") for place in dict.fromkeys(random.sample(places, 200) + crowd)])
    depot, low, _ = random.choice(places)
    bounds, start = (key(depot, low), key(depot, low + random.choice([1, 10**6, 10**7, 4 * 10**8]))), now()
    code = r.run("delete", "--yes", "--hex", f"--from={bounds[0]}", f"--to={bounds[1]}", "--timeout=20s").returncode
    r.claim("clear/cli", start, now(), *bounds, outcome={0: "ok", 3: "refused"}.get(code, "unknown"))


def counts_agree(r: Rig) -> None:
    """Nothing may be writing. A write that its client has given up may still land, so a scan is made on both sides."""
    before = stored(r, FIRST, FIRST + r.depots)
    ranges = [sorted(random.sample(sorted(before), 2)) for _ in range(6)] + [[key(FIRST), key(FIRST + r.depots)]]
    counts = [r.run("count", "--hex", f"--from={low}", f"--to={high}", "--timeout=30s").stdout.strip() for low, high in ranges]
    if before.keys() == stored(r, FIRST, FIRST + r.depots).keys():
        expected = [str(sum(low <= k < high for k in before)) for low, high in ranges]
        r.expect("D130", counts == expected, "a count is what a scan finds", (counts, expected))


@story(300, safe="B2 B17 D10 D18 D31 D32 D60 D62 D120 D124", volatile=True, cache_mb=32)
def segments(r: Rig) -> None:
    r.found(range(3), leaf=4, fanout=64)
    start, each = now() - HOUR, IMPORTS * RECORDS // r.depots
    places = [(FIRST + depot, start + n * (HOUR // each), "p") for depot in range(r.depots) for n in range(each)]
    for part in range(IMPORTS):
        r.need(recorded_import(r, [(place, "i") for place in places[part * RECORDS : (part + 1) * RECORDS]]), "an import failed")
    reader = Reader(r, "reader")
    reader.catch_up()
    load = r.load("-past=30", "-pause=60ms", ways="native native hasty grpc once cli".split() * 2)

    sealed = 0
    for _ in range(3):  # Each fault comes as soon as a leader has begun to seal, and its successor must wait for leaves to cool again.
        before = r.counter("segments_sealed")
        if not r.wait(lambda before=before: r.counter("segments_sealed") > before, 75):
            break
        sealed += r.counter("segments_sealed") - before
        shake(r)
        disturb(r, places)
    before = r.counter("segments_sealed")
    r.wait(lambda: sealed + r.counter("segments_sealed") - before >= 80, 60)
    sealed += r.counter("segments_sealed") - before
    r.notes.append(f"at least {sealed} segments were sealed")
    r.need(sealed >= 40, "too few segments were sealed")

    for how in ("wiped", "rolled back", "pages scribble"):
        r.fault("disk " + how, spoilt := random.choice(sorted(r.members)))
        r.photograph(spoilt)
        disturb(r, places)
        r.kill(spoilt)
        r.wipe(spoilt) if how == "wiped" else r.roll_back(spoilt) if how == "rolled back" else r.damage(spoilt, *how.split())
        r.start(spoilt)
        sleep(random.uniform(0.5, 2))
        jolt(r, kinds=["kill", "pause"], i=random.choice(sorted(r.members)))
        disturb(r, places)
        settle_with_operator(r, "D30 D120")
    r.until("D31", "every damaged segment is repaired", lambda: json.loads(r.run("check", "--json", "--timeout=30s").stdout or "{}").get("ok"), 240)

    join(r, 3), join(r, 4)
    ends = time() + 30
    while time() < ends:
        disturb(r, places)
        shake(r)
    r.unload(load)
    judge(r, [reader])
    counts_agree(r)

    r.load("-past=30", "-pause=60ms", ways="native hasty grpc".split() * 2)
    age, low, high = HOUR * 2 // 3, key(FIRST), key(FIRST + 8)
    r.claim("retention", now(), 2**62, low, high, age - 300_000)
    r.need(r.run("set", "retention", "40m", f"--depots={FIRST}-{FIRST + 7}", "--yes", "--timeout=20s").returncode == 0, "a retention is not set")
    for _ in range(3):
        shake(r)
    oldest = key(FIRST + 7, now() - age - 120_000_000)
    r.until("D61", "sealed records expire", lambda: not any(key(FIRST + 7) < k < oldest for k in stored(r, FIRST + 7, FIRST + 8)), 60)
