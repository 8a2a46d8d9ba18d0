"""Nodes of several shards, whose folders are lost, old or mixed up, and whose number changes."""

import json
import random
from collections.abc import Iterator
from time import sleep
from typing import Any

from rig import Rig, sh

from .machines import drained
from .steps import accept_loss, anyone, jolt, join, power_cut, story

LIGHT = "native native native hasty grpc once cli".split() * 2


def faults_of_seating(status: dict[str, Any]) -> Iterator[str]:
    addresses = [node["address"] for node in status["nodes"]]
    if len(set(addresses)) < len(addresses) or ":11300/" in json.dumps(status):
        yield "a shard is shown as a machine"
    if any(len(set(group["replicas"])) < len(group["replicas"]) for group in status["group_details"]):
        yield "a group has two replicas on one machine"


def check_seating(r: Rig) -> None:
    forged = {"nodes": [{"address": "a:11300/1"}], "group_details": [{"replicas": ["a", "b", "a"]}]}
    r.need(len(list(faults_of_seating(forged))) == 2, "the judge misses a forged fault")
    faults = list(faults_of_seating(r.status()))
    r.expect("D132", not faults, "a node is one machine, with at most one replica of a group", faults)


def files_of(folder: str, shard: int) -> str:
    return f"{folder}/shard-{shard}" if shard else f"{folder}/data-* {folder}/identity"


def shard_folders(r: Rig) -> None:
    """Some of A's shards forget what C missed, while B, which has the only other copy, is down."""

    def lost(a: int, shards: list[int]) -> None:
        for shard in shards:
            sh(f"rm -r {files_of(f'n{a}', shard)}")

    def old(a: int, shards: list[int]) -> None:
        lost(a, shards)
        for shard in shards:
            sh(f"cp -a {files_of(f'old{a}', shard)} n{a}")

    def nameless_and_old(a: int, shards: list[int]) -> None:
        old(a, shards)
        sh(f"rm n{a}/identity n{a}/shard-*/identity")

    r.found(range(3))
    r.fill(12000)
    r.load("-past=60", ways=LIGHT)
    turns = [(harm, shards) for harm in (lost, old) for shards in ([0], [1], [1, 2], [0, 2])] + [(nameless_and_old, [2])]
    for harm, shards in random.sample(turns, len(turns)):
        a, b, c = random.sample(sorted(r.members), 3)
        r.fault("shards are " + harm.__name__.replace("_", " "), shards, a, b, c)
        r.photograph(a)
        r.kill(c)
        sleep(2)
        r.kill(a, b)
        r.reboot(*[a] * random.randint(0, 1))
        harm(a, shards)
        r.start(a, c)
        sleep(6)  # which is longer than a trusted watermark waits for a silent member
        r.start(b)
        r.settle("D134")
        check_seating(r)

    a, b = random.sample(sorted(r.members), 2)
    r.photograph(b)
    r.may_exit.add(a)
    for other in (f"n{a}/shard-2", f"old{b}/shard-1"):
        r.fault("a shard has another's folder", a, other)
        r.kill(a)
        sh(swap := f"mv n{a}/shard-1 aside; mv {other} n{a}/shard-1; mv aside {other}")
        r.start(a)
        r.until("D46", "a node with a wrong folder exits with 2", lambda: r.nodes[a].poll() == 2, 20)
        r.kill(a)
        sh(swap)
        r.start(a)
        r.settle("D46")

    r.fault("two machines lose their further shards", a, b)
    r.kill(a, b)
    lost(a, [1, 2])
    lost(b, [1, 2])
    r.start(a, b)
    sleep(8)
    r.expect("D52", r.status()["groups_unavailable"] > 0, "groups that have lost two folders are refused")
    accept_loss(r)


story(150, safe="B2 B17 D29 D134", shards=3, volatile=True)(shard_folders)
story(150, safe="B2 B17 D29 D134", name="shard-folders-trusted", shards=3, volatile=True, watermarks=True, trusted=True)(shard_folders)


@story(150, safe="B2 D18 D132 D133", shards=1, volatile=True, secure=True)
def shard_counts(r: Rig) -> None:
    """Machines restart with more shards, fewer and no number, while others fail."""

    def restart(i: int, shards: int) -> None:
        r.fault("restart with another number of shards", i, shards)
        r.shards = shards
        r.stop(i)
        r.start(i)

    def has(i: int, shards: int, why: str) -> None:
        r.until("D133", why, lambda: [n["shards"] for n in r.status()["nodes"] if n["address"] == r.addr(i)] == [shards])
        check_seating(r)
        r.settle("D133")

    r.found(range(4))
    r.fill(12000)
    r.load("-past=40", ways=LIGHT)
    a, b, c, d = random.sample(sorted(r.members), 4)
    r.photograph(a)
    with r.window("D25 D133", "a machine is given more shards"):
        restart(a, 3)
        has(a, 3, "a larger number adds shards")
        sleep(3)
    restart(b, 3)
    for _ in range(4):
        jolt(r, kinds=["reboot"], seconds=0.05, i=b)
    has(b, 3, "shards are added although their machine loses power")
    restart(c, 3)
    sleep(random.uniform(0, 1))
    power_cut(r, share=0.5)
    for i in (c, d):
        has(i, 3, "shards are added although every machine loses power")
    for shards in (1, 0):
        restart(b, shards)
        has(b, 3, "a smaller number, or none, keeps the shards")
    for i, forget in ((a, r.roll_back), (c, r.wipe)):
        r.fault("a disk knows nothing of its further shards", i)
        r.kill(i)
        forget(i)
        r.start(i)
        has(i, 3, "an old or empty disk gets its shards back")
    join(r, 4)
    jolt(r, but=[4])
    has(4, 3, "a new machine gets as many as most others")

    restart(d, 6)
    r.wait(lambda: r.http(d, "/livez")[0], 10)
    r.fault("drain of a machine that is adding shards", d)
    r.may_exit.add(d)
    r.until("D42", "`drain` exits with 0", lambda: r.run("drain", r.addr(d)).returncode == 0)
    drained(r, d)
    r.shards = 2
    join(r, d)
    jolt(r, i=anyone(r, [d]))
    has(d, 2, "a drained machine joins with fewer")
    r.shards = 0
    power_cut(r)


@story(50, safe="B2 D134", shards=3)
def former_shards(r: Rig) -> None:
    """A machine is drained and joins again. Then one shard's files go back to before the drain, when it was another machine."""
    r.found(range(4))
    r.fill(6000)
    r.load(ways=LIGHT)
    r.photograph(a := anyone(r))
    r.may_exit.add(a)
    r.need(r.run("drain", r.addr(a)).returncode == 0, "the drain failed")
    drained(r, a)
    join(r, a)
    r.until("D41", "a new machine is given seats", lambda: r.seats(a) >= 9)
    for shard in (1, 0):
        r.settle()
        r.fault("a shard's files are a former machine's", a, shard)
        r.kill(a)
        sh(f"rm -r {files_of(f'n{a}', shard)}; cp -a {files_of(f'old{a}', shard)} n{a}")
        r.start(a)
        r.until("D134", "the node catches up, or exits with 2", lambda: r.nodes[a].poll() == 2 or r.whole(), 30)
        r.kill(a)
        sh(f"rm -rf {files_of(f'n{a}', shard)}")
        r.start(a)
