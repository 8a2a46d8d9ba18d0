"""Recoveries that meet returning members, failing reads and mistaken operators. None may destroy what some disk still has."""

import glob, random, re, signal
from time import sleep

from rig import Rig, sh
from .recovery import rows_of
from .steps import OPERATOR, accept_loss, advice, as_operator, edge, fork, jolt, join, story

LIGHT = "native native hasty grpc grpc cli".split()


def acknowledged_keys(r):
    """The keys that have an acknowledged put, and that nobody tried to delete."""
    puts = [line.split() for name in ["claims", *r.records] for line in open(name) if line.startswith("put/")]
    return {p[5] for p in puts if p[3] == "ok"} - {p[5] for p in puts if p[6] == "-"}


def outdated_keys(r: Rig, rows: dict[str, str]) -> set[str]:
    """The acknowledged keys that lack a row, or whose row was put before an acknowledged put began."""
    last_began, last_ended = dict[str, float](), dict[tuple[str, str], float]()
    for line in (line for name in ["claims", *r.records] for line in open(name) if line.startswith("put/")):
        _, began, ended, outcome, _, key, value, *_ = line.split()
        last_ended[key, value] = max(last_ended.get((key, value), 0), float(ended if outcome == "ok" else "inf"))
        if outcome == "ok":
            last_began[key] = max(last_began.get(key, 0), float(began))
    return {key for key in acknowledged_keys(r) if last_ended.get((key, rows.get(key, "")), 0) < last_began[key]}


def loss_command(r):
    r.need(commands := r.wait(lambda: [c for c in advice(r) if "--accept-loss" in c], 20), "`status` advises no recovery")
    return commands[0].split()


def bring_back_remains(r, may_be_none=False, lost_last=()):
    """Saves what `status` says that machines keep, and merges it. Every acknowledged key must then be there.

    As the manual says, `--doubtful replace` begins with the latest backups, which are those of the groups in `lost_last`."""
    r.read_all()
    wanted = acknowledged_keys(r)
    lacking = wanted - dict(rows_of(r, "before.rows")).keys()
    r.need(lacking or may_be_none, "the recovery lost nothing")
    said = r.run("status").stdout
    r.expect("D89", not lacking or "All is well" not in said, "all is not well while a machine has writes that the cluster lacks")
    for n, (address, groups) in enumerate(set(re.findall(r"rightlink remains (\S+) --groups ([\d,]+)", said))):
        r.expect("B18", r.run("remains", address, "--groups", groups, "--save", f"remains{n}").returncode == 0, "`remains --save` succeeds")
    merges = {backup: r.run("restore", backup, "--merge", "--partial") for backup in glob.glob("remains*/*")}
    listed = {r.bound(name) for merged in merges.values() for name in re.findall(r"^In doubt: (\S+)", merged.stdout, re.M)}
    outdated = outdated_keys(r, dict(rows_of(r, "merged.rows")))
    r.expect("D69", outdated <= listed, "merges leave no key outdated that they do not list", sorted(outdated - listed)[:5])
    r.notes.append(f"the merges left {len(outdated):,} keys outdated, and listed {len(listed):,}")
    for backup, merged in sorted(merges.items(), key=lambda item: not any(f"group-{group}-" in item[0] for group in lost_last)):
        r.expect("D69", merged.returncode == int("In doubt" in merged.stdout), "a merge exits with 1 just if it lists keys", merged.stderr)
        if merged.returncode:
            merged = r.run("restore", backup, "--merge", "--partial", "--doubtful=replace")
        r.expect("D69", merged.returncode == 0 and merged.stdout.startswith("Restored "), "what was saved can be merged", merged.stderr)
    lost = wanted - dict(rows_of(r, "after.rows")).keys()
    r.expect("B18 D101", not lost, "every acknowledged key is in the cluster or in the remains", f"{len(lost)} of {len(lacking)} are in neither, such as {sorted(lost)[:2]}")
    r.notes.append(f"the cluster lacked {len(lacking):,} acknowledged keys, and the remains had {len(lacking - lost):,} of them")
    r.until("D90", "all is well once the remains are saved", lambda: "All is well" in r.run("status", quiet=True).stdout, 30)


def remains(r, moving):
    """The survivor lags, so a recovery loses writes. The old members restart together out of the others' reach, and then rejoin."""
    r.found(range(6))
    r.fill(12000)
    r.load("-past=20", at=range(7))
    for turn in range(2):
        if moving:
            if turn == 0:
                join(r, 6)
            r.spawn(r.command("bench", "--beside-real-records", "--rate=4000", "--clients=32", "--depots=20", "--duration=7s"), "bench.log")
            sleep(random.uniform(1, 3))
        survivor, *lost = random.sample(r.busiest(), 3)
        r.fault("majority lost", lost, "survivor", survivor)
        r.cut(survivor)
        sleep(3)
        r.kill(*lost)
        r.heal()
        sleep(7)
        command = loss_command(r)
        _, named = accept_loss(r)
        again, status = r.run(*command), r.status()
        r.say("`status` has the notes", status["notes"], "and the fields", list(status))
        said = re.findall(r"last loss was accepted, writes may have been lost in (.*)\.$", "\n".join([again.stdout, again.stderr, *status["notes"]]), re.M)
        told = r.ranges("".join(f"\n  {one}\n" for text in said for one in re.split(r"(?:,| and) (?=\d+[/.])", re.sub(r" and \d+ more$", "", text))))
        untold = [(low, high) for low, high in named if not any(a <= low and high <= b for a, b in told)]
        r.expect("D54", not untold, "`status` or a second run names all the ranges again", f"{len(untold)} of {len(named)} are left out")
        r.fault("the old members restart together, and reach only each other and the clients", lost)
        r.reboot(*lost[:turn])
        r.divide(lost, r.members - set(lost))
        r.start(*lost)
        sleep(8)
        r.heal()
        r.settle("D58")
        for i in lost:
            jolt(r, kinds=["kill", "reboot", "stop"], i=i)
            r.settle()
    bring_back_remains(r, may_be_none=moving, lost_last=command[2].split(","))  # The recorded keys may just have left the group.


story(110, safe="D54 D55 D58", name="remains")(lambda r: remains(r, moving=False))
story(110, safe="D54 D55 D58", name="remains-in-motion")(lambda r: remains(r, moving=True))


@story(60, limit="K7")
def remains_of_a_running_majority(r):
    """As in old-majority-cut-off, the operator's word is false. Answers are then stale, but no acknowledged key may be destroyed."""
    r.may_alarm = True
    r.found(range(6))
    r.load()
    r.fault("a group's majority is cut off", old := r.busiest()[:2])
    r.divide(old, r.members - set(old) | {OPERATOR})
    sleep(8)
    with as_operator(r):
        accept_loss(r)
    sleep(3)
    r.heal()
    sleep(3)
    bring_back_remains(r)


@story(50, safe="D54 D56")
def mistaken_operator(r):
    """Only the operator is cut off from the three members of a group, which goes on serving. Its loss must not be accepted."""
    r.found(range(9))
    r.fill()
    r.load("-past=30")
    for _ in range(2):
        r.need(unseen := next((g for g in r.groups() if 0 not in g), None), "the records did not spread")
        seen = r.members - set(unseen)
        groups = ",".join(str(g["group"]) for g in r.status()["group_details"] if len(set(map(r.addr, unseen)) & set(g["replicas"])) > 1)
        r.fault("the operator cannot reach", unseen)
        r.divide(unseen, [OPERATOR])
        with as_operator(r), r.window("B7 D56", "only the operator is cut off"):
            for words in [c.split() for c in advice(r) if "--accept-loss" in c] + [["vouch", "--accept-loss", groups, *map(r.addr, seen)]]:
                r.expect("D56", r.run(*words, at=seen).returncode == 3, "the loss of a group that is serving is refused", words)
        r.heal()
        r.settle()


@story(120, safe="D54 D55 D57")
def troubled_salvage(r):
    """The survivor has every write, but fails its reads, or returns without its volume, in the middle of a recovery. Nothing may be lost."""
    r.found(range(3))
    r.fill(48000)
    r.load("-past=20", ways=LIGHT * 2, warm=22)  # which is a checkpoint
    for how in ("reads fail", "volume missing", "reads fail"):
        survivor, first, second = random.sample(sorted(r.members), 3)
        r.fault("two disks of three lost, and then the survivor's " + how, survivor)
        r.kill(second)
        sleep(3)
        r.kill(*r.members), r.wipe(first, second), r.start(*r.members)
        sleep(6)
        run = r.spawn(r.command(*loss_command(r)), log := f"vouch-{len(r.children)}.log")
        while run.poll() is None and "Retired" not in open(log).read():
            sleep(0.002)
        r.may_exit.add(survivor)
        if how == "reads fail":
            r.disk(survivor, bad_reads=100)
            r.wait(lambda: run.poll() is not None, 15)
            r.disk(survivor, bad_reads=0)
            r.revive()
        else:
            run.kill(), r.kill(survivor), r.reboot(survivor)
            sh(f"mv n{survivor} real")
            r.start(survivor)
            sleep(6)
            for command in advice(r):  # The operator gives nothing up by a flag.
                r.run(*re.sub(r"--without[ =]\S+|--unreadable", "", command).split())
            r.kill(survivor)
            sh(f"rm -rf n{survivor}; mv real n{survivor}")
            r.start(survivor)
            sleep(5)
        r.need(r.wait(lambda: run.poll() is not None, 100), "vouch does not end")
        r.say("vouch exits with", run.returncode, open(log).read()[:1500])
        r.notes.append(f"{how}: the first run ended with {run.returncode}")
        accept_loss(r, lossless=True)
        r.claim("recovery", r.began, r.disturbances[-1])
        r.settle("D55")
        sleep(3)


@story(60, safe="D54 D55")
def member_returns_in_time(r):
    """A recovery is held up before it salvages. The only member with the latest writes then returns, so none may be lost."""
    r.found(range(6))
    r.load()
    survivor, returning, gone = random.sample(r.busiest(), 3)
    r.fault("majority lost", returning, gone)
    r.cut(survivor)
    sleep(3)
    r.kill(returning, gone), r.wipe(gone), r.heal()
    sleep(7)
    run = r.spawn(r.command(*loss_command(r)), "vouch.log")
    while run.poll() is None and "Retired" not in open("vouch.log").read():
        sleep(0.002)
    run.send_signal(signal.SIGSTOP)
    r.need(run.poll() is None and "have been lost" not in open("vouch.log").read(), "the recovery was not held up in time")
    r.start(returning)
    sleep(1)
    run.send_signal(signal.SIGCONT)
    r.need(r.wait(lambda: run.poll() is not None, 100), "vouch does not end")
    r.say("vouch exits with", run.returncode, open("vouch.log").read()[:1500])
    r.start(gone)
    sleep(5)
    accept_loss(r, lossless=True)
    r.claim("recovery", r.began, r.disturbances[-1])


@story(80, safe="D42 D59")
def forgotten_disk(r):
    """The cluster moves to other machines. A disk that it left behind forks, and the real machines then start."""
    real, spare = [3, 4, 5], 6
    r.found(range(3))
    r.may_exit |= {0, 1, 2}
    r.fill(12000)
    sleep(2)
    r.kill(0)
    for i in real:
        join(r, i)
    r.need(r.wait(lambda: len(r.status()["nodes"]) == 6, 30), "the new machines do not join")
    r.need(r.run("drain", *map(r.addr, range(3))).returncode == 0, "the drain failed")
    r.members = set(real)
    r.kill(1, 2)
    r.settle()
    r.unload(r.load(warm=6))
    r.fault("a forgotten disk forks")
    r.kill(*real)
    r.members, real_id = {0}, r.cluster_id
    r.start(0)
    sleep(8)
    r.expect("D59", not any("--accept-loss" in command for command in advice(r)), "no loss can be accepted there")
    fork(r, [0], (spare,), lossless=True)
    r.use_cluster(real_id)
    for i in real:
        r.start(i, join=[0, *real], more=["--cluster-id", real_id])
        sleep(4)
    r.expect("B18 D59", all(glob.glob(f"n{i}/data-*/pages") for i in real), "the real machines keep their data")
    r.kill(0, spare, *real)
    r.members = set(real)
    r.start(*real)
    r.load()


@story(60, safe="D42 D54")
def last_copy(r):
    """A dead machine is replaced, and then all three members of its group are lost. Its disk is the last copy, and no drain may erase it."""
    r.found(range(6))
    r.fill(12000)
    r.run("set", "repair-after", "2s")
    r.fault("dead until repaired", dead := r.groups()[0][0])
    held = [g["group"] for g in r.status()["group_details"] if r.addr(dead) in g["replicas"] and g["records"]]
    r.kill(dead)
    r.need(r.wait(lambda: r.seats(dead) == 0 and not r.status()["groups_moving"], 60), "the seats do not move")
    r.run("set", "repair-after", "5m")
    lost = next([r.index(a) for a in g["replicas"]] for g in r.status()["group_details"] if g["group"] in held)
    r.fault("a whole group is down", lost)
    r.kill(*lost)
    sleep(6)
    r.expect("B18", f"drain {r.addr(dead)}" not in r.run("status").stdout, "`status` does not advise draining the last copy")
    r.expect("D42", r.run("drain", r.addr(dead), "--timeout=2s").returncode != 0, "the last copy is not drained")
    r.start(dead)
    sleep(6)
    r.expect("B18", r.running(dead) and glob.glob(f"n{dead}/data-*/pages"), "the last copy is not erased")
    r.start(*lost)
    r.load()
