"""Operators delete ranges while machines fail, and the audit trail must say who did."""

import collections
import itertools
import json
import random
import threading
from collections.abc import Iterator
from time import sleep
from typing import Any, NamedTuple

from rig import PROXY, Rig

from .clients import trouble
from .steps import accept_loss, anyone, fork, join, power_cut, settle_with_operator, story


class Act(NamedTuple):
    who: str
    via: str | None
    took_effect: bool


def faults_of(entries: list[dict[str, Any]], acts: dict[str, Act]) -> Iterator[tuple[str, str]]:
    """What is wrong with a trail, if these range deletes were asked for. Each is known by its first key."""
    deletes = [entry for entry in entries if entry["action"] == "delete-range"]
    listed = collections.Counter(entry["from"] for entry in deletes)
    yield from (("an act that took effect is not listed", low) for low, act in acts.items() if act.took_effect and not listed[low])
    yield from (("an act is listed twice", low) for low, times in listed.items() if times > 1)
    for entry in deletes:
        if not (act := acts.get(entry["from"])):
            yield "nobody was allowed this act", entry["from"]
        elif (entry["who"], entry["via"]) != (act.who, act.via):
            yield "an act has another author", f"{entry}, for {act}"


@story(120, secure=True, volatile=True)
def trail(r: Rig) -> None:
    forged = [{"action": "delete-range", "from": low, "who": "ann", "via": None} for low in "113"]
    r.need(len({what for what, _ in faults_of(forged, dict.fromkeys("12", Act("bob", None, True)))}) == 4, "the judge misses a forged fault")
    acts: dict[str, Act] = {}
    depots, turns = range(2000, 8000), itertools.count()

    def delete(who: str, tls: str, done: threading.Event) -> None:
        while not done.wait(0.1):
            depot, is_proxied = depots[next(turns)], random.random() < 0.4
            words = ["delete", f"--from={depot}", f"--to={depot + 1}", "--yes", f"--tls={tls}", "--timeout=" + random.choice(["100ms", "3s"])]
            code = r.run(*words, at=[PROXY] if is_proxied else None, quiet=True).returncode
            acts[str(depot)] = Act(who, f"p{PROXY}" if is_proxied else None, code == 0)

    def judge(when: str) -> None:
        left = r.run("scan", f"--from={depots[0]}", quiet=True)
        r.need(left.returncode == 0, "the depots cannot be read")
        for gone in acts.keys() - {line.split("/")[0] for line in left.stdout.splitlines()}:
            acts[gone] = acts[gone]._replace(took_effect=True)
        faults = list(faults_of([json.loads(line) for line in r.run("audit", "--json", quiet=True).stdout.splitlines()], acts))
        r.expect("D136", not faults, "the trail is true " + when, (collections.Counter(what for what, _ in faults), faults[:5]))

    r.found(range(5))
    r.start_proxy(PROXY, role="proxy+erase")
    r.need(r.run("import", input="".join(f"{depot},1798761600000000,x,v\n" for depot in depots)).returncode == 0, "the import failed")
    load, done = r.load(ways=["native"] * 4), threading.Event()
    denied = r.run("delete", "--from=1999", "--to=2001", "--yes", "--tls=" + r.issue("visitor", "reader"))
    r.expect("D81", denied.returncode != 0, "a reader deletes no range")
    threads = [threading.Thread(target=delete, args=[who, r.issue(who, "admin"), done], daemon=True) for who in ("ann", "bob", "cyd")]
    for thread in threads:
        thread.start()
    trouble(r, 25)
    join(r, 5)
    r.settle()
    for _ in range(4):
        r.disk(*r.members, slow=30000)
        sleep(3)
        r.kill(*r.members)
        r.fault("disk wiped", wiped := anyone(r))
        r.wipe(wiped)
        power_cut(r)
        settle_with_operator(r)
    r.disk(*r.members, slow=0)
    r.need(all(thread.is_alive() for thread in threads), "an operator failed")
    done.set()
    for thread in threads:
        thread.join()
    judge("after power cuts and lost disks")
    r.notes.append(f"range deletes: {len(acts)}, of which {(made := sum(act.took_effect for act in acts.values()))} took effect")
    r.need(made > 100, "too few ranges were deleted")

    r.fault("majority lost", lost := r.busiest()[:2])
    r.kill(*lost)
    sleep(7)
    accept_loss(r)
    r.wipe(*lost)
    r.start(*lost)
    r.settle()
    judge("after a recovery")
    sleep(10)
    r.kill(PROXY, *r.members - {*lost, third := anyone(r, lost)})
    r.unload(load)
    fork(r, [*lost, third])
    r.settle()
    entries = [json.loads(line) for line in r.run("audit", "--json", quiet=True).stdout.splitlines()]
    r.expect("D136", not list(faults_of(entries, acts)), "the trail is true after a fork")
    actions = {entry["action"] for entry in entries}
    r.expect("D136", {"accept-loss", "fork"} <= actions, "the recovery and the fork are listed", actions)
