"""Readers follow the change feed, and are killed, while machines fail and ranges move. Others count, and look parcels up."""

import collections
import json
import random
import re
import subprocess
import threading
from collections.abc import Callable, Iterable, Iterator
from datetime import datetime
from time import sleep, time
from typing import Any

from rig import FIRST, HOUR, PROXY, Rig, key, now

from .machines import drained
from .steps import SINGLE, jolt, join, power_cut, story

Line = dict[str, Any]


class Reader:
    """One cursor, and the copy that the lines of `rightlink changes` make."""

    def __init__(self, r: Rig, name: str, at: Iterable[int] | None = None) -> None:
        self.r, self.name, self.at = r, name, at
        self.words = ["changes", "--hex", "--json", "--cursor", f"{name}.cursor"]
        self.lines: list[Line] = []

    def catch_up(self) -> subprocess.CompletedProcess[str]:
        done: subprocess.CompletedProcess[str] = self.r.run(*self.words, at=self.at, quiet=True)
        self.lines += map(json.loads, done.stdout.splitlines())
        return done

    def follow(self, done: threading.Event) -> None:
        """Follows in processes that are each killed after a few seconds."""
        while not done.is_set():
            with open(f"{self.name}.out", "w+") as out:
                process = subprocess.Popen(self.r.command(*self.words, "--follow", at=self.at), stdout=out, stderr=subprocess.DEVNULL)
                done.wait(random.uniform(0.5, 8))
                process.kill()
                process.wait()
                out.seek(0)
                self.lines += (json.loads(line) for line in out if line.endswith("\n"))


def faults_of(lines: list[Line], stored: dict[str, str]) -> Iterator[tuple[str, str]]:
    """What is wrong with a reader's lines, if the cluster ended with these records."""
    copy: dict[str, str] = {}
    revisions: dict[str, int] = collections.defaultdict(int)
    for line in lines:
        if keys := line.get("replace"):
            for k in [k for k in copy if keys["from_hex"] <= k < (keys["to_hex"] or "g")]:
                del copy[k]
            continue
        k, revision = line["key_hex"], int(line["revision"])
        if revision < revisions[k]:
            yield "a revision went back", k
        copy[k], revisions[k] = line["value_hex"], revision
    yield from (("a record is missing", k) for k in stored.keys() - copy.keys())
    yield from (("a deleted record has stayed", k) for k in copy.keys() - stored.keys())
    yield from (("a value is old", k) for k in copy.keys() & stored.keys() if copy[k] != stored[k])


def jolt_after_each(r: Rig, steps: Iterable[Callable[[], object]]) -> None:
    for step in steps:
        step()
        r.settle()
        ends = time() + 12
        while time() < ends:
            jolt(r, kinds=SINGLE)
            r.settle()


def judge(r: Rig, readers: list[Reader]) -> None:
    def scan() -> dict[str, str]:
        lines = map(json.loads, r.run("scan", "--hex", "--json", quiet=True).stdout.splitlines())
        return {line["key_hex"]: line["value_hex"] for line in lines}

    before, codes, after = scan(), [reader.catch_up().returncode for reader in readers], scan()
    r.expect("D121", not any(codes), "a healed cluster holds no feed back", codes)
    r.expect("D130", before != after or r.run("count").stdout == f"{len(after)}\n", "a count is what a scan finds")
    r.need(len(after) > 10_000, "too few records were followed")
    for reader in readers:
        # A write that its client has given up may land at any time.
        faults = [(what, k) for what, k in faults_of(reader.lines, after) if before.get(k) == after.get(k)]
        r.expect("D121", not faults, f"the copy of `{reader.name}` is exact", faults[:5])


@story(110, safe="D121", volatile=True)
def feeds(r: Rig) -> None:
    forged = [{"key_hex": k, "value_hex": "00", "revision": revision} for k, revision in [("0a", 2), ("0a", 1), ("0b", 1)]]
    r.need(len({what for what, _ in faults_of(forged, {"0a": "01", "0c": "01"})}) == 4, "the judge misses a forged fault")
    r.found(range(6), leaf=8)
    r.start_proxy(PROXY)
    load = r.load("-past=20", ways="native hasty grpc cli".split() * 2)
    followers, away, done = [Reader(r, "direct"), Reader(r, "proxied", [PROXY])], Reader(r, "away"), threading.Event()
    away.catch_up()
    threads = [threading.Thread(target=reader.follow, args=[done], daemon=True) for reader in followers]
    for thread in threads:
        thread.start()
    jolt_after_each(r, (r.fill, lambda: power_cut(r), lambda: join(r, 6), lambda: r.fill(parcel="more")))
    r.unload(load)
    r.need(all(thread.is_alive() for thread in threads), "a reader failed")
    done.set()
    for thread in threads:
        thread.join()
    judge(r, [*followers, away])

    victims = r.groups()[0][:2]
    keys = [key(FIRST + depot, now() - minutes * 60_000_000, "late") for depot in range(r.depots) for minutes in (1, 30, 59)]
    r.need(all(r.put(k) == 0 for k in keys), "a put failed")
    r.kill(*victims)
    is_up = {k: r.run("get", "--hex", k, "--timeout=2s", quiet=True).returncode == 0 for k in keys}
    held, given = away.catch_up(), {line.get("key_hex") for line in away.lines}
    r.expect("D122", held.returncode == 3 and "held back" in held.stderr, "a range that is down is reported", held.stderr[-300:])
    r.expect("D122", all(k in given for k in keys if is_up[k]), "the other ranges go on")
    r.start(*victims)
    r.settle()
    judge(r, [away])


@story(80, safe="D143")
def complete_feeds(r: Rig) -> None:
    """A follower says up to when it is complete, while machines fail and ranges move."""
    r.found(range(6), leaf=8)
    r.fill(12000)
    follower = r.spawn(r.command("changes", "--hex", "--follow", "--complete-to", "--cursor=cursor", f"--depots={FIRST}-{FIRST + r.depots}"), "feed.log")
    load = r.load("-past=20", ways="native native grpc cli".split())
    jolt_after_each(r, (lambda: join(r, 6), lambda: power_cut(r), lambda: r.fill(parcel="more")))
    r.unload(load)
    r.need(follower.poll() is None, "the follower has ended")
    follower.kill()
    puts = [line.split() for line in open("record-a") if line.startswith("put/")]
    writes = collections.Counter(put[5] for put in puts)
    due = sorted(((int(put[2]), put[5]) for put in puts if put[3] == "ok" and put[6] != "-" and writes[put[5]] == 1), reverse=True)
    printed, missed, judged = set[str](), list[str](), 0
    for kind, *rest in filter(None, map(str.split, open("feed.log").readlines()[:-1])):
        if kind == "put":
            printed.add(rest[0])
        while kind == "complete" and due and due[-1][0] < datetime.fromisoformat(rest[0].replace("Z", "+00:00")).timestamp() * 1e6:
            missed += {due.pop()[1]} - printed
            judged += 1
    r.expect("D143", not missed, "all that was acknowledged before a stated time has been printed", (len(missed), missed[:3]))
    r.notes.append(f"{judged} puts were due")
    r.need(judged > 200, "too few puts were due")


def faults_of_lookup(found: list[str], is_whole: bool, stored: set[str], possible: set[str]) -> Iterator[str]:
    """What is wrong with a parcel's keys. Those that are `stored` were acknowledged, and only the `possible` may be there."""
    if is_whole and stored - set(found):
        yield "a whole answer lacks a scan"
    if set(found) - possible:
        yield "an answer has a scan that is not there"
    if found != sorted(set(found), key=lambda k: (k[8:24], k)):
        yield "the scans are not in the order of their times"


def index_homes(r: Rig) -> list[Line]:
    """Where the entries of some tracked parcels are, those of `old`, and those of the burst, whose ids have 18 characters."""
    parcels = [b"A5", b"old", b"D50", *(bytes([first]).ljust(18, b"0") for first in b"0369CFJNRVY")]
    found = (r.run("locate", "--hex", (b"\xff" * 8 + bytes([len(parcel)]) + parcel).hex(), "--json", quiet=True) for parcel in parcels)
    return [json.loads(place.stdout) for place in found]


def offer_entries(r: Rig) -> int:
    """Offers the first entries of `old` to some group, and gives the one that had them."""
    first = (b"\xff" * 8 + b"\x03old").hex()
    home = json.loads(r.run("locate", "--hex", first, "--json", quiet=True).stdout)["group"]
    groups = [group["group"] for group in r.status()["group_details"]]
    r.run("move", "--hex", first, f"--to={random.choice(groups)}", "--neighbours=300", quiet=True)
    return home


def move_the_index(r: Rig) -> None:
    """Entries are handed to other groups during a burst of inserts. Draining half of the machines then retires half of the groups."""
    homes = [index_homes(r)]
    r.fault("a burst of inserts")
    bench = r.spawn(r.command("bench", "--beside-real-records", "--rate=60000", "--connections=4", "--clients=2000", "--duration=12s", "--value-bytes=16", "--mix=100/0/0"), "bench.log")
    sleep(5)
    while bench.poll() is None:
        offer_entries(r)
        jolt(r, kinds=["kill", "pause", "cut"], seconds=0.5)
        r.settle()
    r.wait(lambda: offer_entries(r) != homes[0][1]["group"], 60)
    for _ in range(3):
        homes.append(index_homes(r))
        r.fault("drain under faults", leaver := r.index(homes[-1][1]["leader"]))
        r.may_exit.add(leaver)
        r.spawn(r.command("drain", r.addr(leaver)), "drain.log")
        r.wait(lambda: any(node["draining"] for node in r.status()["nodes"]), 10)
        for _ in range(4):
            jolt(r, but=[leaver], kinds=["kill", "pause", "cut"], seconds=0.5)
        drained(r, leaver)
    groups = [[place["group"] for place in places] for places in [*homes, index_homes(r)]]
    r.notes.append(f"the index's groups at first, after the burst and after each drain: {groups}")
    r.need(any(later != groups[0] for later in groups), "no entry moved")


def parcels(r: Rig, disturb: Callable[[Rig], None]) -> None:
    forged = [key(2, 9, "P"), key(1, 8, "P")]
    r.need(len(list(faults_of_lookup(forged, True, {key(3, 1, "P")}, set()))) == 3, "the judge misses a forged fault")
    done, wholes, olds, dues, acknowledged = threading.Event(), [], list[int](), list[int](), dict[str, int]()

    def track(name: str) -> None:
        """Has each of its parcels scanned at some depots, late too, and looks it up after each scan."""
        for number in range(10**9):
            parcel, stored, possible = f"{name}{number}", set[str](), set[str]()
            for _ in range(4):
                if done.is_set():
                    return
                k = key(FIRST + random.randrange(r.depots), now() - random.choice([0, random.randrange(HOUR)]), parcel)
                code = r.put(k)
                stored |= {k} if code == 0 else set()
                possible |= {k} if code in (0, 4) else set()
                answer = r.run("where", "--hex", parcel.encode().hex(), "--timeout=1s", at=random.choice([None, [PROXY]]), quiet=True)
                found = [line.split("\t")[0] for line in answer.stdout.splitlines()]
                faults = list(faults_of_lookup(found, answer.returncode == 0, stored, possible))
                wholes.append(answer.returncode == 0)
                if faults or answer.returncode not in (0, 3):
                    r.expect("D131", False, "a lookup is right, or says that it is partial", (parcel, faults, answer.stderr))
                look_up_stale(parcel, {k: acknowledged.setdefault(k, now()) for k in stored}, possible)

    def look_up_stale(parcel: str, stored: dict[str, int], possible: set[str]) -> None:
        start, answer = now(), r.run("where", "--hex", parcel.encode().hex(), "--max-staleness=30s", "--timeout=1s", quiet=True)
        stated = re.search(r"up to ([\d.]+) s before", answer.stderr)
        due = {k for k, end in stored.items() if stated and end < start - (float(stated[1]) + 0.001) * 1e6}
        faults = list(faults_of_lookup([line.split("\t")[0] for line in answer.stdout.splitlines()], True, due, possible))
        if faults or (answer.returncode == 0 and not (stated and float(stated[1]) <= 30)):
            r.expect("D131", False, "a stale lookup has all from before the time that it states", (parcel, faults, answer.stderr))
        dues.append(len(due))

    def look_up_old() -> int:
        """Looks up the parcel of the import, which takes 375 pages, and gives the exit code."""
        old = r.run("where", "old", "--timeout=30s", quiet=True)
        found = old.stdout.count("\n")
        is_right = (old.returncode, found) == (0, 24000) or (old.returncode == 3 and found <= 24000)
        r.expect("D131", is_right, "a whole answer has the scans from before the index", (old.returncode, found, old.stderr))
        return old.returncode

    def watch() -> None:
        while not done.is_set():
            olds.append(look_up_old())

    r.found(range(6), leaf=32)
    r.start_proxy(PROXY)
    r.load("-past=20", ways="native grpc".split())
    r.fill()
    r.expect("D131", r.run("set", "parcel-index", "on").returncode == 0, "the index is turned on")
    threads = [threading.Thread(target=track, args=[name], daemon=True) for name in "ABCD"]
    threads.append(threading.Thread(target=watch, daemon=True))
    for thread in threads:
        thread.start()
    disturb(r)
    r.need(all(thread.is_alive() for thread in threads), "a client failed")
    done.set()
    for thread in threads:
        thread.join()
    r.notes.append(f"lookups: {sum(wholes)} whole, {len(wholes) - sum(wholes)} partial or refused")
    r.notes.append(f"stale lookups: {len(dues)}, which had to show {sum(dues)} scans")
    r.notes.append(f"lookups of `old` meanwhile: {olds.count(0)} whole, {olds.count(3)} partial or refused")
    caught_up = r.run("set", "parcel-index", "on")
    r.expect("D131", "complete" in caught_up.stderr, "the index catches up once the faults are over", caught_up.stderr[-300:])
    r.expect("D131", look_up_old() == 0, "the answer for the scans from before the index is then whole")
    r.need(sum(wholes) > 200, "too few lookups were whole")


def grow_under_faults(r: Rig) -> None:
    jolt_after_each(r, (lambda: power_cut(r), lambda: join(r, 6), lambda: r.fill(parcel="more")))


story(100, safe="D131", name="parcels", volatile=True)(lambda r: parcels(r, grow_under_faults))
story(120, safe="D18 D131", name="parcels-in-motion", cache_mb=64)(lambda r: parcels(r, move_the_index))
