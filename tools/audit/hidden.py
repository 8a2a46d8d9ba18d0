"""Faults that keep keys from being served although every machine is up. `status` must not then say "All is well"."""

import glob, os, random, signal
from time import sleep

from rig import sh
from steps import load

BLOCK = 4096


def unwell(r, why):
    r.expect("All is well" not in r.run("status").stdout, f"status is not all well while {why}")


def hung_disks(r):
    key = "2000/1/hung"
    place = r.run("locate", key, "--json").stdout
    holders = [i for i in r.members if r.addr(i) in place.partition('"replicas"')[2].partition("]")[0]]
    r.fault("two disks hang", hung := random.sample(holders, 2))
    sh("touch " + " ".join(f"hang{i}" for i in hung))
    sleep(1)
    for _ in range(2):
        r.expect(r.run("put", key, "x", "--timeout=2s").returncode in (3, 4), "a put is not acknowledged on one disk")
        unwell(r, "two disks hang")
    sh("rm hang*")


def divided(r):
    """The founders form two sets of three, so this partition divides no group but the roster's."""
    some = set(random.choice(r.groups()))
    r.fault("partition between groups", some)
    r.deafen(some, r.members - some)
    r.deafen(r.members - some, some)
    sleep(4)
    unwell(r, "half of the machines cannot reach the others")
    sleep(2)
    r.heal()


def unreadable(r):
    """Most of the page file is garbled on every machine, and later put right."""
    r.fault("the recorder is paused")
    r.load.send_signal(signal.SIGSTOP)
    sleep(2)
    r.kill(*r.members, how=signal.SIGTERM)
    r.fault("pages garbled on every machine")
    originals = {path: open(path, "rb").read() for path in glob.glob("n*/data-*/pages")}
    noise = os.urandom(BLOCK)
    for path, data in originals.items():
        with open(path, "r+b") as file:
            file.write(noise * (len(data) // BLOCK * 9 // 10))
    r.start(*r.members)
    sleep(5)
    r.expect(r.run("scan", "--json", "--timeout=2s").returncode == 3, "a scan stops at a leaf that nobody can read")
    unwell(r, "no replica can read a leaf")
    r.expect(r.run("check", "--json").returncode == 1, "check fails")
    for path, data in originals.items():
        with open(path, "r+b") as file:
            for at in range(0, len(data), BLOCK):
                if os.pread(file.fileno(), BLOCK, at) == noise:
                    os.pwrite(file.fileno(), data[at : at + BLOCK], at)
    r.until("every key returns once the disks read again", lambda: r.run("scan", "--json").returncode == 0)
    r.load.send_signal(signal.SIGCONT)


def hidden(r):
    load(r, r.members)
    sleep(15)
    for fault in (hung_disks, divided, unreadable, hung_disks, divided):
        fault(r)
        r.until("all is well again", lambda: "All is well" in r.run("status").stdout)
        sleep(3)
