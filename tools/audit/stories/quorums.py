"""Restarts, recoveries, forks and revocations with just enough machines, and with one too few."""

import glob
import random
import re
from time import sleep

from rig import now, sh

from .limits import end_as_it_is
from .steps import accept_loss, advice, join, places_apart, power_cut, story, vouch_as_advised


def is_served(r, place, at=None):
    return r.run("get", "{}/{}/x".format(*place), "--timeout=1s", at=at, quiet=True).returncode == 1


@story(120, safe="B2 D24", volatile=True)
def majority_restarts(r):
    """The power fails everywhere, and one machine stays dead. Later the processes restart, first too few and then just enough."""
    r.found(range(9))
    r.fill()
    r.load("-past=40")
    for _ in range(2):
        r.run("hold", "moves", "40s")
        sleep(2)
        dead = random.choice(r.groups()[0])
        places = places_apart(r, [dead], 6)
        power_cut(r, stay_away=[dead])
        r.until("D24 B7", "groups without the dead machine serve with no operator", lambda places=places: all(is_served(r, p) for p in places), 10)
        r.until("D23 D53", "`status` gives a `vouch` for the others", lambda: vouch_as_advised(r), 15)
        r.must_serve("D23 D53", "after one `vouch`", seconds=3)
        r.start(dead)
        r.settle()

        back = random.sample(r.groups()[0][:3], 2)
        back += random.sample(sorted(r.members - set(back)), 3)
        groups = r.status()["group_details"]
        r.fault("all are killed, and these restart", back)
        r.kill(*r.members)
        with r.window("D103", "four machines of nine have restarted", "nowrites"):
            r.start(*back[:4])
            sleep(6)
            r.expect("D103", not advice(r), "`status` advises no `vouch`")
            r.run("vouch", *map(r.addr, back[:4]), "--timeout=300ms")
            sleep(2)
        r.start(back[4])
        short = sum(2 * len(set(map(r.addr, back)) & set(g["replicas"])) <= len(g["replicas"]) for g in groups)
        r.until("D23 D103", "with five of nine, every group with two members serves", lambda short=short: 0 <= r.status()["groups_unavailable"] <= short, 15)
        r.revive()
        r.settle()


def hidden_recovery(r):
    """Old members restart beside two machines that took part in their recovery and have forgotten it. Together they are four of six."""
    r.may_alarm = r.trusted
    r.found(range(6))
    r.may_exit |= r.members
    r.load()
    for second in ("old", "empty"):
        survivor, *lost = random.sample(r.busiest(), 3)
        imaged, spoilt = survivor, random.choice(sorted(r.members - {survivor, *lost}))
        r.photograph(imaged), r.photograph(spoilt)
        r.fault("majority lost", lost)
        r.kill(*lost)
        sleep(7)
        r.need(accept_loss(r)[1], "the recovery named no range")
        r.must_serve("D55", "after a recovery", seconds=3)
        r.fault(f"the old members restart beside an image and an {second} data disk", imaged, spoilt)
        # A write that only these two had would be lost with both copies, as the fault model allows. So the third member gets it first.
        r.kill(spoilt)
        sleep(1)
        r.kill(*r.members - {spoilt, *lost})
        r.reboot(imaged, spoilt)
        r.roll_back(imaged, watermark_too=True)
        r.roll_back(spoilt) if second == "old" else r.wipe(spoilt)
        with r.window("D58 D103", "no machine that runs knows of the recovery", "nowrites"):
            r.start(imaged, spoilt, *lost)
            sleep(10)
        r.revive()
        if not r.wait(r.whole, 25):  # The image and the spoilt disk may share a group.
            accept_loss(r)
        if not r.until("D58", "every group becomes whole, and every machine ready", r.whole, 75):
            join(r, 6)  # A roster that has gone back may do harm only when it changes again.
            sleep(15)
            return end_as_it_is(r)


story(160, safe="D55 D58 D103", name="hidden-recovery", watermarks=True)(hidden_recovery)
story(160, safe="D55 D58 D103", name="hidden-recovery-trusted", watermarks=True, trusted=True)(hidden_recovery)


@story(110, safe="D55 D59 D104", volatile=True)
def troubled_fork(r):
    """Three machines of six fork while the command, a node and the power fail. Groups with two of the three may lose nothing."""
    r.found(range(6))
    r.fill(48000)
    load = r.load("-past=30")
    survivors = random.sample(r.busiest(), 2)
    survivors.append(random.choice(sorted(r.members - set(r.busiest()) - set(survivors))))
    r.fault("half of the machines are lost, and these are left", survivors)
    r.kill(*r.members)
    r.unload(load)
    r.members, old_id, began, said, interrupted = set(survivors), r.cluster_id, now(), "", 0
    words, leave = ["fork", "--yes", *map(r.addr, survivors), "--cluster-id", old_id], ["--leave-cluster", old_id]
    r.start(*survivors, more=leave)
    r.disk(*survivors, slow=30000)
    for down in ([], survivors[:1], survivors, survivors[2:], survivors):
        r.wait(lambda: all(r.http(i, "/livez")[0] for i in survivors), 10)
        run = r.spawn(r.command(*words), log := f"fork-{now()}.log")
        r.wait(lambda run=run, log=log: run.poll() is not None or "Plan" in open(log).read(), 30)
        r.wait(lambda run=run: run.poll() is not None, random.uniform(0, 0.15 * 3**interrupted))
        is_done = run.poll() == 0
        run.kill()
        said += open(log).read()
        if is_done:
            break
        interrupted += 1
        r.fault("the fork is killed, and these lose power", down)
        r.kill(*down), r.reboot(*down), r.start(*down, more=leave)
    else:
        done = r.run(*words, "--timeout=10s")
        said += done.stderr + done.stdout
        r.expect("D104", done.returncode == 0, "an interrupted `fork` ends when it is run again", done.stderr[-400:])
    r.say(said)
    r.disk(*survivors, slow=0)
    r.need(interrupted and (printed := re.search(r"=([0-9a-f]{16})@", said)), "no fork was both interrupted and ended")
    r.notes.append(f"the fork was interrupted {interrupted} times")
    r.use_cluster(printed[1])
    r.claim("recovery", began, now())
    for low, high in r.ranges(said):
        r.claim("loss", began, now(), low, high)
    r.load("-past=30")
    power_cut(r)


@story(50, secure=True)
def short_revocations(r):
    """A name is revoked while machines are down. One that missed it restarts without the others."""
    r.found(range(5))
    fired = "--tls=" + r.issue("fired", "admin")
    r.run("put", "k", "v")
    first, second, *others = random.sample(sorted(r.members), 5)
    r.fault("revocation, with these down:", first, second)
    r.kill(first, second)
    r.expect("D105", r.run("cert", "revoke", "fired").returncode in (3, 4), "a revocation on three machines of five does not exit with 0")
    r.start(second)
    r.until("D105", "one on four names the fifth", lambda: f"admitted by {r.addr(first)}." in r.run("cert", "revoke", "fired").stderr, 30)
    r.kill(second, *others)
    for i in (first, *others[:2]):
        r.fault("one more machine restarts", i)
        r.start(i)
        for _ in range(2):
            for words in (["get", "k"], ["put", "k", "stolen"], ["set", "repair-after", "1s"], ["drain", r.addr(second)], ["cert", "reinstate", "fired"]):
                code = r.run(*words, fired, "--timeout=500ms", at=[first]).returncode
                r.expect("D84 D105", code in (2, 3, 4), "a machine that missed the revocation does not obey the name", words)
    r.revive()
    r.settle()
    r.expect("D105", r.run("cert", "revoke", "fired").returncode == 0, "a revocation on all five exits with 0")
    status = r.status()
    is_unchanged = status["repair_after_ms"] != 1000 and not any(n["draining"] for n in status["nodes"]) and r.run("get", "k").stdout == "v\n"
    r.expect("D84 D105", is_unchanged and r.run("get", "k", fired).returncode != 0, "none of the revoked admin's commands took effect")


@story(50, volatile=True)
def interrupted_init(r):
    """The power fails during `init`. It can be run again, or the founders finish by themselves."""
    entered = []
    for turn, delay in enumerate((0.05, 0, 0.1, 0, 0.2, 0.1, 0.3, 0.2, 0.5, 0.4)):
        r.members = set(range(3 * turn, 3 * turn + 3))
        r.start(*r.members)
        r.wait(lambda: all(r.http(i, "/livez")[0] for i in r.members), 10)
        for i, slow in zip(random.sample(sorted(r.members), 3), (0, 50000, 300000), strict=True):
            r.disk(i, slow=slow)
        init = r.spawn(r.command("init"), "init.log")
        r.wait(lambda: any(glob.glob(f"n{i}/identity") for i in r.members), 10 * (turn % 2))
        sleep(delay)
        init.kill()
        r.kill(*r.members)
        entered.append(sum(bool(glob.glob(f"n{i}/identity")) for i in r.members))
        r.disk(*r.members, slow=0)
        power_cut(r)
        r.wait(lambda: all(r.http(i, "/livez")[0] for i in r.members), 10)
        r.run("init")
        r.until("D115", "the founders become one cluster", r.whole, 30)
        r.expect("D115", len({r.status(at=[i]).get("cluster") for i in r.members}) == 1, "they have one id")
        r.kill(*r.members)
    r.notes.append(f"so many founders had entered at each cut: {entered}")
    r.need({1, 2} & set(entered), "no cut came between the founders")


@story(70, safe="D42")
def founders_leave(r):
    """One of three founders is dead when three machines join. The other founders are drained, and then the dead one, as `status` advises."""
    r.found(range(3))
    r.may_exit |= {0, 1}
    r.load(at=range(6))
    r.run("set", "repair-after", "1s")
    r.fault("kill", 2)
    r.kill(2)
    for i in (3, 4, 5):
        join(r, i)
    r.need(r.wait(lambda: r.status().get("nodes_up") == 5, 30), "the new machines do not join")
    r.fault("drain", 0, 1)
    drain = r.spawn(r.command("drain", r.addr(0), r.addr(1)), "drain.log")
    r.wait(lambda: drain.poll() is not None, 15)
    r.members = {3, 4, 5}
    done = r.run("drain", r.addr(2))
    r.expect("D42", done.returncode == 0, "the dead founder can be drained", done.stderr)
    r.until("D42", "the drained machines exit with 0", lambda: all(r.nodes[i].poll() == 0 for i in (0, 1)), 30)
    end_as_it_is(r)


def lone_fork(r, how):
    """One machine of three is left, with every write. It fails its reads, or returns without its volume, in the middle of a fork."""
    r.found(range(3))
    r.fill(48000)
    load = r.load("-past=20", warm=22)  # which is a checkpoint
    r.kill(1)
    sleep(3)
    r.unload(load)
    r.fault("two machines of three lost, and then the survivor's " + how)
    r.kill(0, 2)
    r.members, began = {0, 3, 4}, now()
    r.may_exit.add(0)
    words, leave = ["fork", "--yes", *map(r.addr, r.members), "--cluster-id", r.cluster_id], ["--leave-cluster", r.cluster_id]

    def restart(*some):
        r.start(*some, more=leave)
        sleep(3)

    restart(*r.members)
    r.disk(3, 4, slow=60000)
    first = r.spawn(r.command(*words), "fork.log")
    while first.poll() is None and "Retired" not in open("fork.log").read():
        sleep(0.002)
    r.disk(0, bad_reads=100), r.disk(3, 4, slow=0)
    r.wait(lambda: first.poll() is not None, 20 * (how == "reads fail"))
    r.need(first.poll() != 0, "the fork was not disturbed")
    r.say("the first run has", first.poll(), open("fork.log").read()[:2000])
    first.kill()
    r.disk(0, bad_reads=0)
    if how == "volume is missing":
        r.kill(0), r.reboot(0)
        sh("mv n0 real")
        restart(0)
        r.run(*words, "--timeout=1s")
        r.kill(0)
        sh("rm -rf n0; mv real n0")
    restart(*[0] * (not r.running(0)))
    done = r.run(*words)
    r.expect("D104", done.returncode == 0, "the fork ends once the disk is well", done.stderr[-400:])
    r.need(printed := re.search(r"=([0-9a-f]{16})@", done.stdout), "`fork` prints no address")
    r.use_cluster(printed[1])
    r.claim("recovery", began, now())
    r.load("-past=20")


story(80, safe="D55 D104", name="fork-with-failing-reads")(lambda r: lone_fork(r, "reads fail"))
story(80, safe="D55 D104", name="fork-without-the-volume")(lambda r: lone_fork(r, "volume is missing"))
