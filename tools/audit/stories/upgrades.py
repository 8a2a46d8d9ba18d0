"""A cluster of the previous release is upgraded, taken back, upgraded again and finalized, while machines fail."""

import os
import random
from time import sleep

from rig import FIRST, key, now

from .steps import SINGLE, anyone, jolt, join, power_cut, settle_with_operator, story


def roll(r, program, some):
    """Restarts these in turn with another program. No request may fail."""
    with r.window("D25 D50", "machines change their release in turn"):
        for i in some:
            r.fault("restart with " + os.path.basename(program), i)
            r.stop(i)
            r.programs[i] = program
            r.start(i)
            r.settle("D50")
        sleep(1)


def upgrade(r):
    new, old = r.program, f"{r.tools}/previous"
    if not os.path.exists(old):
        return r.notes.append("skipped: there is no older program (--previous)")
    r.program, r.programs = old, dict.fromkeys(range(6), old)
    r.found(range(5), leaf=8)
    r.fill(12000)
    r.load("-past=15", "-clears=3", ways=["cli", "clihasty"] * 2, warm=0, depots=2)  # These stay clients of the old release, in depots with no retention.
    r.program = new
    r.load("-past=15", "-clears=3")
    r.claim("retention", now(), 2**62, key(FIRST + 2), key(FIRST + 4), 14_700_000)
    r.run("set", "retention", "15s", f"--depots={FIRST + 2}-{FIRST + 3}", "--yes")
    order = random.sample(sorted(r.members), 5)
    roll(r, new, order[:3])
    r.expect("D106", r.run("upgrade", "finalize", "--yes").returncode == 3, "a cluster with an old machine is not finalized")
    for _ in range(8):
        jolt(r, kinds=SINGLE)
        r.settle("D50")
    r.run("set", "repair-after", "3s")
    r.fault("dead until repaired", dead := r.busiest()[0])
    r.kill(dead)
    r.until("D40 D106", "a mixed cluster repairs itself", lambda: r.seats(dead) == 0, 90)
    r.run("set", "repair-after", "5m")
    r.start(dead)
    join(r, 5)
    r.settle("D50")
    power_cut(r)
    settle_with_operator(r, "D24 D50")
    roll(r, new, [*order[3:], 5])
    r.fault("disk replaced", wiped := r.busiest()[0])
    r.kill(wiped), r.wipe(wiped), r.start(wiped)
    r.settle("D30")
    roll(r, old, r.members)
    r.expect("D106", r.run("check", "--timeout=20s").returncode == 0, "the tree is sound after every machine has gone back")
    roll(r, new, r.members)
    r.kill(absent := anyone(r))
    r.expect("D106", r.run("upgrade", "finalize", "--yes", "--shut-out-callers").returncode == 3, "nor is one with a machine down")
    r.start(absent)
    r.settle()
    r.disk(*r.members, slow=40000)
    words = ["upgrade", "finalize", "--yes", "--shut-out-callers"]
    first = r.spawn(r.command(*words), "finalize.log")
    sleep(random.uniform(0.1, 0.6))
    first.kill()
    r.disk(*r.members, slow=0)
    power_cut(r)
    r.settle("D24 D106")
    r.until("D106", "an interrupted `finalize` ends when it is run again", lambda: r.run(*words).returncode == 0, 30)
    r.fault("the old program is started on a finalized directory", late := anyone(r))
    r.stop(late)
    r.may_exit.add(late)
    r.programs[late] = old
    r.start(late)
    r.until("D50 D106", "it exits with 2", lambda: r.nodes[late].poll() == 2, 15)
    r.kill(late)
    r.programs[late] = new
    r.start(late)
    r.settle()
    for _ in range(4):
        jolt(r)
        r.settle()
    power_cut(r)


story(200, safe="B2 D1 D10 D50 D60 D106", volatile=True)(upgrade)
story(200, safe="B2 D1 D10 D50 D60 D106", name="upgrade-tls", volatile=True, secure=True, watermarks=True)(upgrade)
