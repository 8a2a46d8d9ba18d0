"""Steps that several stories share."""

import os, random, re, signal
from time import sleep


def load(r, machines, *flags):
    r.load = r.recorder("record", machines, "-clients=48", "-pause=25ms", "-depots=12", *flags)
    sleep(8)


def ballast(r):
    """Other depots' records, so that a backup, a repair or a drain lasts long enough to meet a fault."""
    r.expect(r.run("bench", "--rate=1", "--clients=8", "--duration=0s", "--preload=150000").returncode == 0, "preload")


def anyone(r, but=()):
    return random.choice(sorted(r.members - set(but)))


def jolt(r, but=(), kinds=("kill", "reboot", "pause", "cut", "deafen"), meanwhile=lambda: None):
    """One machine fails for a moment."""
    i, kind = anyone(r, but), random.choice(kinds)
    r.fault(kind, i)
    if kind in ("kill", "reboot"):
        r.kill(i)
        if kind == "reboot":
            r.unmark(i)
    elif kind == "pause":
        r.send(signal.SIGSTOP, i)
    elif kind == "cut":
        r.cut(i)
    else:
        r.deafen([i], r.members - {i})
    meanwhile()
    sleep(random.uniform(0.3, 2))
    if kind in ("kill", "reboot"):
        r.start(i)
    r.send(signal.SIGCONT, i)
    r.heal()
    sleep(random.uniform(0, 0.7))
    return i


def power_cut(r, lost=()):
    r.fault("all killed, marks removed")
    r.kill(*r.members)
    r.unmark(*r.members)
    r.start(*r.members - set(lost))


def seats(r, i):
    return sum(r.addr(i) in g["replicas"] for g in r.status().get("group_details", [{"replicas": [r.addr(i)]}]))


def gone(r, i):
    r.members.remove(i)
    r.until("the drained machine exits", lambda: r.nodes[i].poll() is not None)
    r.expect(not os.path.exists(f"n{i}") or not any("data" in f for f in os.listdir(f"n{i}")), "it has erased its data")
    r.settle()


def join(r, i):
    r.fault("join", i)
    r.members.add(i)
    r.start(i)
    for _ in range(3):
        jolt(r)
    r.settle()


def follow_advice(r):
    """Runs the `vouch` commands that `status` gives, and no others."""
    commands = set(re.findall(r"`rightlink (vouch[^`]*)`", r.run("status").stdout))
    r.expect(commands, "status gives a vouch command")
    for command in commands:
        r.fault("accept-loss" if "--accept-loss" in command else "vouch")
        r.expect(r.run(*command.split()).returncode == 0, "vouch exits with 0")
