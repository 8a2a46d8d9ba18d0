"""The cluster's own clock, which holds expiry back, and the commands that need the time of day, while wall clocks are wrong."""

import json
import os
import random
import re
from time import sleep

from rig import FIRST, Rig, now

from .commands import Connection, field
from .steps import SINGLE, advice, anyone, jolt, story
from .upgrades import roll

COMPUTER = 41  # stands for the clock of the commands


@story(90)
def steady_clock(r: Rig) -> None:
    def reading() -> int:
        """The latest stamp of any machine, in milliseconds."""
        stamp: int = max(Connection(r, i).ask(field(9, b"k"))[1].get(2, 0) for i in r.members)
        return stamp

    r.found(range(6))
    r.load("-pause=5ms")
    began, first, gain = now(), reading(), 0
    for turn in range(60):
        if turn % 4:
            jolt(r, kinds=["pause"], seconds=random.uniform(0.1, 0.3))
        else:
            jolt(r, kinds=SINGLE)
            r.settle()
        gain = max(gain, reading() - first - (now() - began) // 1000)
        r.say("the clock has gained", gain, "ms")
    r.notes.append(f"the clock gained {gain} ms")
    r.expect("D60", gain <= 2, "the cluster's clock does not gain", f"{gain} ms")


class Revisions:
    """Keys whose revisions must rise whatever happens to the cluster."""

    def __init__(self, r: Rig) -> None:
        self.r, self.latest = r, dict.fromkeys((f"{2001 + n}/{r.began}/claim" for n in range(6)), 0)

    def raise_all(self, when: str) -> None:
        for k, before in self.latest.items():
            stale = self.r.run("put", k, "stale", f"--if-revision={before - 1}", "--timeout=20s", quiet=True) if before else None
            self.r.expect("D116", not stale or stale.returncode == 1, f"a condition on a revision that is gone fails {when}", stale)
            for _ in range(2):
                done = self.r.run("put", k, "v", "--json", "--timeout=20s", quiet=True)
                self.r.need(done.returncode == 0, f"a put fails {when}: {done.stderr}")
                self.latest[k] = int(json.loads(done.stdout)["revision"])
                self.r.expect("D118", self.latest[k] > before, f"revisions rise {when}", (k, before, self.latest[k]))


def despite_clocks(r: Rig, words: list[str], machines: list[int], may_trust: bool = True) -> None:
    """Runs a command while all clocks but one may be wrong, and follows its advice. That run is killed, and repeated."""
    hosts = [*machines, COMPUTER]
    true, error = random.choice(hosts), random.choice([-86400, -3600, -40, 40, 3600, 86400])
    clocks = {i: 0 if i == true else random.choice([error, error, error, -error]) for i in hosts}
    r.fault("wrong clocks", clocks)
    for i, clock in clocks.items():
        r.disk(i, clock=clock)
    command = r.command
    r.command = lambda *words, **how: ["env", f"LD_PRELOAD={r.tools}/faulty.so", f"FAULTS=faults{COMPUTER}", *command(*words, **how)]
    try:
        refused = r.run(*words)
        r.expect("D146", refused.returncode == 3 and "clock" in refused.stderr, f"`{words[0]}` is refused while clocks differ", (clocks, refused))
        trusts = may_trust and random.random() < 0.5
        r.disk(*([COMPUTER] if trusts else hosts), clock=0)
        words = words + ["--trust-clock"] * trusts
        first = r.spawn(r.command(*words), log := f"interrupted-{now()}.log")
        while words[0] != "upgrade" and first.poll() is None and "Retired" not in open(log).read():
            sleep(0.005)
        sleep(random.uniform(0, 0.1))
        first.kill()
        done = r.run(*words)
        if "In doubt" in done.stdout + done.stderr:
            done = r.run(*words, "--doubtful=keep")
        if printed := re.search(r"([0-9a-f]{16})@", done.stdout + open(log).read()):
            r.use_cluster(printed[1])
        r.need(r.wait(lambda: r.status()["groups_unavailable"] == 0, 30), f"`{words[0]}` does not bring the groups back: {done.stderr[-300:]}")
    finally:
        r.command = command


def outrun(r: Rig, revisions: Revisions, survivor: int) -> None:
    """The survivor misses a restore, which takes the others' revisions to the time of day."""
    r.disk(*r.members, clock=0)
    r.settle()
    r.kill(survivor)
    r.run("delete", "--from=2001", "--to=2010", "--yes")
    r.need(r.run("restore", "first", "--merge", "--undelete", "--doubtful=keep", "--from=2001", "--to=2010").returncode == 0, "the merge fails")
    revisions.raise_all("after a merge")


@story(150, safe="D54 D55 D60")
def recoveries_by_wrong_clocks(r: Rig) -> None:
    """Three recoveries, a fork and a restore. The recorded keys are up to an hour old, and the retention keeps them for ninety minutes."""
    r.found(range(3))
    r.fill(6000)
    revisions = Revisions(r)
    revisions.raise_all("at first")
    r.need(r.run("backup", "first").returncode == 0, "the backup fails")
    load = r.load("-past=30", ways="native hasty grpc cli".split())
    for _ in range(3):
        r.run("set", "retention", "90m", f"--depots={FIRST}-{FIRST + 20}", "--yes")
        outrun(r, revisions, survivor := anyone(r))
        r.fault("majority lost", lost := sorted(r.members - {survivor}))
        r.kill(*lost), r.wipe(*lost), r.start(survivor), r.start(*lost)
        r.need(command := r.wait(lambda: [c for c in advice(r) if "--accept-loss" in c], 40), "`status` advises no recovery")
        began = now()
        despite_clocks(r, command[0].split(), sorted(r.members))
        r.claim("recovery", began, now())
        r.claim("loss", began, now(), "00", "ff")
        revisions.raise_all("after a recovery")
        sleep(6)

    r.unload(load)
    outrun(r, revisions, survivor := anyone(r))
    r.kill(*r.members - {survivor})
    r.members, began = {survivor, 3, 4}, now()
    r.start(*r.members, more=["--leave-cluster", r.cluster_id])
    sleep(2)
    despite_clocks(r, ["fork", "--yes", *map(r.addr, r.members)], sorted(r.members))
    r.claim("recovery", began, now())
    revisions.raise_all("after a fork")
    sleep(16)
    r.read_all()

    r.kill(*r.members)
    r.found(range(5, 8))
    r.need(r.run("restore", "first").returncode == 0, "the restore fails")
    revisions.raise_all("in a new cluster with true clocks")


@story(60, safe="D60 D106")
def finalize_by_wrong_clocks(r: Rig) -> None:
    new, old = r.program, f"{r.tools}/previous"
    if not os.path.exists(old):
        return r.notes.append("skipped: there is no older program (--previous)")
    r.program, r.programs = old, dict.fromkeys(range(3), old)
    r.found(range(3))
    r.fill(6000)
    r.run("set", "retention", "90m", f"--depots={FIRST}-{FIRST + 20}", "--yes")
    revisions = Revisions(r)
    revisions.raise_all("in the old release")
    r.need(r.run("backup", "first").returncode == 0, "the backup fails")
    r.program = new
    r.load("-past=30", ways="native hasty grpc cli".split())
    roll(r, new, r.members)
    revisions.raise_all("before `finalize`")
    despite_clocks(r, ["upgrade", "finalize", "--yes"], sorted(r.members), may_trust=False)
    r.expect("D106", r.run("table", "create", "loads", "--key=bytes").returncode == 0, "the upgrade is finalized once the clocks are right")
    revisions.raise_all("after `finalize`")
    sleep(16)
    r.read_all()

    r.kill(*r.members)
    r.found(range(5, 8))
    r.need(r.run("restore", "first").returncode == 0, "the restore fails")
    revisions.raise_all("in a new cluster with true clocks")
