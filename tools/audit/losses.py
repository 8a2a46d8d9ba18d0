"""Stories of ranges that have lost their majority: recovering them, and backing up the rest."""

import calendar, random, re, struct, subprocess, time
from time import sleep

from rig import now
from steps import jolt, load, power_cut

PADDING = bytes(996)  # as in large.go


def unescape(text):
    return re.sub(rb"\\x([0-9a-f]{2})", lambda m: bytes([int(m[1], 16)]), text.encode())


def bound(r, text):
    """A bound as the commands print it, in the form that the record uses."""
    if not re.match(r"\d+(/|$)", text):
        return unescape(text).hex() or "00"
    depot, *more = text.split("/", 2)
    rest = b""
    if more:
        when, _, length = more[0].partition("~")
        if when.isdigit():
            micros = int(when)
        else:
            seconds, _, fraction = when.rstrip("Z").partition(".")
            micros = calendar.timegm(time.strptime(seconds, "%Y-%m-%dT%H:%M:%S")) * 10**6 + int(fraction.ljust(6, "0"))
        rest = struct.pack(">Q", micros)[: int(length or 12) - 4] + unescape("".join(more[1:]))
    if r.large:
        rest = rest[len(PADDING) :] if rest.startswith(PADDING) else b"" if rest < PADDING else b"\xff"
    return (struct.pack(">I", int(depot)) + rest).hex()


def listed(output):
    """The ranges that a command listed, one a line, as pairs of texts."""
    return re.findall(r"^  (\S.*?|)\.\.(\d+(?:/.*)?|\\x.*|)$", output.replace("\n  all keys\n", "\n  ..\n"), re.M)


def ranges(r, output):
    """The same in the record's form, with those that overlap joined."""
    joined = []
    for low, high in sorted((bound(r, low), bound(r, high) if high else "ff") for low, high in listed(output)):
        if joined and low <= joined[-1][1]:
            joined[-1][1] = max(joined[-1][1], high)
        else:
            joined.append([low, high])
    return joined


def accept_loss(r, disturbance):
    """Runs what `status` gives until it gives nothing more. The first recovery is disturbed in this way."""
    began, said = now(), ""
    for _ in range(6):
        commands = sorted(set(re.findall(r"`rightlink (vouch[^`]*)`", r.run("status").stdout)), key=lambda c: "--accept-loss" in c)
        if not commands:
            break
        for command in commands:
            r.fault("accept-loss" if "--accept-loss" in command else "vouch", command)
            run = r.spawn(r.command(*command.split()), log := f"vouch-{now()}.log")
            if disturbance and "--accept-loss" in command:
                while run.poll() is None and "Retired" not in open(log).read():
                    sleep(0.005)
                sleep(random.uniform(0, 0.1))
                if run.poll() is None:
                    r.fault("recovery disturbed: " + disturbance)
                    down = [i for i in r.members if r.nodes[i].poll() is not None]
                    run.kill() if disturbance == "command killed" else jolt(r, but=down, kinds=["kill", "pause", "cut"])
                disturbance = None
            r.say("vouch exits with", run.wait(), open(log).read()[:600])
            said += open(log).read()
        sleep(4)
    r.expect(not commands, "status asks for no further vouch")
    r.expect(named := ranges(r, said), f"the recovery names ranges: {len(named)}")
    ended = now()
    for low, high in named:
        r.extra += [f"loss {began} {ended} ok 0 {low} {high}\n", f"unserved {began - 3_000_000} {began} ok 0 {low} {high}\n"]


def shown_as_up(r, i):
    return any(n["up"] and n["address"] == r.addr(i) for n in r.status().get("nodes", []))


def old_members(r, unheard=False, pause=0):
    """Five of seven machines are given up, and return as the documents say: each when `status` shows the last as up.

    If `unheard`, the two that stayed cannot reach them at first. With a `pause` after each, this is a control."""
    load(r, r.members)
    for _ in range(4):
        r.settle()
        sleep(3)
        r.fault("majority lost", lost := random.sample(sorted(r.members), 5))
        r.kill(*lost)
        sleep(9)
        accept_loss(r, None)
        for i in lost:
            r.fault("an old member returns", i)
            if unheard:
                r.deafen([i], r.members - set(lost))
            r.start(i)
            deadline = time.time() + 3
            while not shown_as_up(r, i) and time.time() < deadline:
                sleep(0.02)
            if time.time() >= deadline:
                r.heal()
                r.until("status shows it as up", lambda: shown_as_up(r, i))
            sleep(pause)
        sleep(2)
        r.heal()


def recovery(r, moving=False):
    """A survivor that lags is left alone, so acknowledged writes really are lost. The old members return afterwards.

    If `moving`, a machine joins and a burst of load comes before each loss, so that the survivor misses handoffs."""
    load(r, range(12) if moving else r.members)
    turns = [("away", None), ("wiped", "machine fails"), ("away", "command killed"), ("rolled back", None), ("most away", "machine fails")]
    for fate, disturbance in random.sample(turns, len(turns)):
        r.settle()
        if moving:
            r.fault("join", newcomer := max(r.members) + 1)
            r.members.add(newcomer)
            r.start(newcomer)
            r.spawn(r.command("bench", "--rate=8000", "--clients=32", "--depots=20", "--duration=9s"), "bench.log")
            sleep(random.uniform(1, 3))
        busiest = sorted(r.status()["group_details"], key=lambda g: -g["load"])[:3]
        survivor, *lost = random.sample([r.index(a) for a in random.choice(busiest)["replicas"]][:3], 3)
        if fate == "most away":  # The roster's group is lost too, and perhaps every replica of some group.
            lost += random.sample(sorted(r.members - {survivor, *lost}), max(0, len(r.members) - 4))
        r.fault("majority lost: " + fate, lost, "survivor", survivor)
        r.photograph(lost[0])
        r.cut(survivor)
        sleep(4 if moving else 1.5)
        r.kill(*lost)
        r.heal()
        if fate in ("wiped", "rolled back"):
            r.wipe(*lost)
            if fate == "rolled back":
                r.roll_back(lost[0])
            r.start(*lost)
        spare = [max(r.members) + 1] if fate.endswith("away") and len(r.members) - len(lost) < 2 else []
        r.members.update(spare)
        r.start(*spare)
        sleep(9)
        accept_loss(r, disturbance)
        r.outage([], 6)
        r.expect(r.run("check", "--json").returncode == 0, "the tree is sound after the recovery")
        for i in lost if fate.endswith("away") else ():
            r.fault("an old member returns", i)
            r.start(i)
            r.until("status shows it as up", lambda: shown_as_up(r, i))
        r.settle()
        jolt(r)
        power_cut(r)


def partial(r):
    load(r, range(7))
    sleep(20)
    start = now()
    r.expect(r.run("backup", "whole").returncode == 0, "backup exits with 0")
    r.whole_backup = start, now()
    sleep(10)
    down = [r.index(a) for a in max(r.status()["group_details"], key=lambda g: g["records"])["replicas"][:2]]
    r.fault("two of a group killed, for a partial backup", down)
    r.kill(*down)
    sleep(3)
    start = now()
    made = r.run("backup", "rescue", "--partial")
    r.partial_backup, r.gaps = (start, now()), made.stderr
    r.extra += [f"unserved {start} {now() + 2_000_000} ok 0 {low} {high}\n" for low, high in ranges(r, r.gaps)]
    verified = r.run("backup", "rescue", "--verify")
    r.expect(made.returncode == 1 == verified.returncode and listed(r.gaps), "a partial backup and its verification exit with 1")
    r.expect(listed(r.gaps) == listed(verified.stdout + verified.stderr), "and list the same gaps")
    sleep(3)
    r.start(*down)


def restore_partial(r):
    """Reads the partial backup through a new cluster, and then its gaps, which are filled from the older one."""

    def rows(name):
        r.recorder(name, r.members, "-clients=0", "-depots=12", "-duration=1ms").wait()
        pages = [line.split()[8:] for line in open(name) if re.match(r"up \d+ \d+ ok", line)]
        return [row for page in pages for row in zip(page[::2], page[1::2])]

    def as_scan(rows, times, low, high):
        within = " ".join(f"{key} {value}" for key, value in rows if low <= key < high)
        r.extra.append(f"up {times[0]} {times[1]} ok 1 {low} {high} - {within}\n")

    r.kill(*r.members)
    r.found(range(20, 23))
    r.expect(r.run("restore", "rescue").returncode == 2 and not r.run("scan", "--limit=1").stdout, "restore refuses a partial backup")
    r.expect(r.run("restore", "rescue", "--partial").returncode == 0, "restore --partial exits with 0")
    rescued, gaps = rows("rescue.rows"), ranges(r, r.gaps)
    for low, high in listed(r.gaps):
        limits = [f"--from={low}"] * bool(low) + [f"--to={high}"] * bool(high)
        merge = subprocess.run(r.command("restore", "whole", "--merge", *limits), capture_output=True)
        r.expect(merge.returncode == 0, "a gap is merged")
    merged, edges = rows("merged.rows"), ["00"] + [edge for gap in gaps for edge in gap] + ["ff"]
    outside = [row for row in merged if not any(low <= row[0] < high for low, high in gaps)]
    r.expect(outside == rescued and len(merged) > len(rescued), f"merges fill only the gaps: {len(rescued)} records, then {len(merged)}")
    for low, high in zip(edges[::2], edges[1::2]):
        as_scan(rescued, r.partial_backup, low, high)
    for low, high in gaps:
        as_scan(merged, r.whole_backup, low, high)
