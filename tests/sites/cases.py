"""Each case stages one way in which a standby might lose a record or give a wrong answer."""

import json
import re
import shutil
import signal
import time

from world import Driver, need, wait

CASES = {}


def case(**shape):
    return lambda play: CASES.setdefault(play.__name__.replace("_", "-"), (play, shape))[0]


def micros(seconds_ago=0):
    return int((time.time() - seconds_ago) * 1e6)


def load(site, keys, value, *flags):
    site.do("import", *flags, input="".join(json.dumps({"key": key, "value": value}) + "\n" for key in keys))


def differences(one, other):
    if one is None or other is None:
        return ["a scan failed"]
    return [(key, one.get(key), other.get(key)) for key in sorted({*one, *other}) if one.get(key) != other.get(key)]


def expect_same(w, what, *flags):
    found = differences(w.north.records(*flags), w.south.records(*flags))
    return w.expect("D164", not found, what, f"{len(found)} differ, as (key, north, south): {found[:3]}")


def late_writes(w, place, *flags):
    done = w.run("standby", "late-writes", place, *flags)
    return done, {(row := json.loads(line)).get("key"): row["value"] for line in done.stdout.splitlines()}


def force_behind_its_back(w, place, backup):
    """Promotes the south while the north runs on, and cannot learn of that."""
    w.south.catch_up()
    backup.kill()
    w.south.do("standby", "promote", place, "--stopped", w.north.id)


@case()
def late_table(w):
    """Each site makes a table after the last point. A client's view of the old site's must not reach the new site's."""
    place, backup, _ = w.link(w.north, w.south, "a")
    w.south.catch_up()
    backup.kill()
    w.north.do("table", "create", "drafts", "--key=bytes")
    view = Driver(w, w.both, table="drafts")
    need(lambda: view("put", "k", "draft")[0] == "done", "no put")
    w.north.kill()
    w.south.do("standby", "promote", place, "--stopped", w.north.id)
    w.south.do("table", "create", "wages", "--key=bytes")
    w.south.do("put", "k", "wage", "--table=wages")
    ends = view("get", "k"), view("put", "k", "draft-2")
    kept = w.south.records("--table=wages")
    w.expect("D138", ends[0] != ("done", "wage") and kept == {"k": "wage"}, "a view of one table does not touch another", (ends, kept))
    w.north.start()
    w.north.begin("backup", place, "--follow")
    w.link(w.south, w.north, "b")
    expect_same(w, "the old site has only the new one's records in that table", "--table=wages")


@case()
def late_deletes(w):
    """`late-writes` must print only what was written late, since the manual has it imported over the new site's values."""
    keys = [f"k{n:04}" for n in range(400)]
    load(w.north, keys, "old")
    place, backup, _ = w.link(w.north, w.south, "a")
    force_behind_its_back(w, place, backup)
    load(w.south, keys, "new")
    w.north.do("put", "k0003", "late")
    w.north.do("delete", "k0020")
    w.north.do("delete", "--from=k0105", "--to=k0141", "--yes")
    w.north.do("delete", "k0200")
    w.north.do("put", "k0200", "late")
    client = Driver(w, w.north.address)
    for key in keys[240::2]:
        client("delete", key)
    w.north.do("backup", place, "--incremental")
    done, late = late_writes(w, place)
    w.expect("D166", late == {"k0003": "late", "k0200": "late"}, "only the late writes are printed", late)
    w.expect("D166", "Deleted: k0200" not in done.stderr, "a key that was put again is not listed as deleted", done.stderr)
    w.expect("D166", "Deleted: k0020" in done.stderr, "a deleted key is listed", done.stderr)


@case()
def many_late_deletes(w):
    """The same when the old site's leaves have forgotten which keys were deleted."""
    keys = [f"k{n:04}" for n in range(3000)]
    load(w.north, keys, "old")
    place, backup, _ = w.link(w.north, w.south, "a")
    force_behind_its_back(w, place, backup)
    client = Driver(w, w.north.address)
    for key in keys[::10]:
        for n in range(20):
            client("put", f"{key}-{n}", "brief")
            client("delete", f"{key}-{n}")
    w.north.do("put", "k0003", "late")
    w.north.do("backup", place, "--incremental")
    done, late = late_writes(w, place)
    w.expect("D166", late == {"k0003": "late"}, "only the late write is printed", (len(late), done.stderr[:200]))


@case()
def late_writes_after_going_back(w):
    """The old site's backup runs on, as its unit does, while that site becomes the standby and then the primary again."""
    load(w.north, ["a", "b"], "old")
    place, backup, _ = w.link(w.north, w.south, "a")
    force_behind_its_back(w, place, backup)
    w.north.do("put", "late", "parcel")
    w.south.do("put", "b", "new")
    w.north.begin("backup", place, "--follow")
    need(lambda: late_writes(w, place)[0].returncode == 0, "the late writes are not saved")
    back, *_ = w.link(w.south, w.north, "b")
    time.sleep(4)
    done, late = late_writes(w, place)
    w.expect("D166", late == {"late": "parcel"}, "they are printed once the old site is a standby", (late, done.stderr))
    w.north.do("standby", "promote", back, "--primary", w.south.address)
    time.sleep(4)
    done, late = late_writes(w, place)
    w.expect("D166", late == {"late": "parcel"}, "and once it is the primary again", (late, done.stderr))


@case()
def retention_comes_and_goes(w):
    """Records expire at the primary while the follower is away, and the retention is lifted before it returns."""
    w.north.do("table", "create", "meters", "--key=timed")
    rows = "".join(f"{depot},{micros(7200 + n)},p,v\n" for depot in (1, 2) for n in range(100))
    w.north.do("import", input=rows)
    w.north.do("import", "--table=meters", input=rows)
    place, _, follower = w.link(w.north, w.south, "a")
    w.north.do("expire", "--depot=2", "--before", micros(7250), "--yes")
    w.south.catch_up()
    expect_same(w, "`expire` reaches the standby")
    follower.kill()
    w.north.do("set", "retention", "1h", "--depots=1", "--yes")
    w.north.do("table", "set", "meters", "--retention=1h", "--yes")
    need(lambda: w.north.records("--depots=1") == {} == w.north.records("--table=meters"), "nothing expires", 150)
    w.north.do("set", "retention", "off", "--yes")
    w.north.do("table", "set", "meters", "--retention=off", "--yes")
    w.south.begin("standby", "follow", place)
    w.south.catch_up()
    w.south.do("standby", "promote", place, "--primary", w.north.address)
    left = w.south.records("--depots=1"), w.south.records("--table=meters")
    w.expect("D164", left == ({}, {}), "expired records do not come back at a cut-over", f"{len(left[0])} and {len(left[1])} did")


@case()
def standby_refuses(w):
    """Every command that writes, at a standby and at a site that has given way."""
    w.north.do("table", "create", "loads", "--key=bytes", "--atomic")
    w.north.do("set", "parcel-index", "on")
    rows = "".join(f"{depot},{micros(n)},p{n},v\n" for depot in (1, 2) for n in range(50))
    w.north.do("import", input=rows)
    w.north.do("put", "k", "v")
    w.north.do("backup", "early")
    w.north.do("delete", "k")
    w.north.do("put", "j", "v")
    place, *_ = w.link(w.north, w.south, "a")
    before = w.north.records()

    def try_all(site):
        for words, text in [
            (["put", "x", "v"], ""),
            (["put", "x", "v", "--if-absent"], ""),
            (["delete", "j"], ""),
            (["delete", "j", "--purge", "--yes"], ""),
            (["delete", "--from=1", "--to=2", "--yes"], ""),
            (["expire", "--depot=2", "--before", micros(), "--yes"], ""),
            (["import"], f"3,{micros()},p,v\n"),
            (["atomic", "--table=loads"], '{"put": "a/b", "value": "v"}\n'),
            (["restore", "early", "--merge", "--undelete", "--table=default"], ""),
            (["set", "retention", "1s", "--depots=1-2", "--yes"], ""),
            (["set", "parcel-index", "off"], ""),
            (["table", "drop", "loads", "--yes"], ""),
        ]:
            done = site.run(*words, "--timeout=2s", input=text)
            w.expect("D160", done.returncode in (2, 3), f"{site.name} refuses {words[:3]}", (done.returncode, done.stderr))

    try_all(w.south)
    expect_same(w, "the standby is unchanged")
    w.expect("D160", len(w.south.run("where", "p7").stdout.splitlines()) == 2, "`where` works at the standby")
    w.south.do("standby", "promote", place, "--primary", w.north.address)
    for words in (["get", "j"], ["scan"], ["scan", "--consistent"], ["count"], ["where", "p7"], ["changes", "--cursor=c"], ["scan", "--parquet"]):
        done = w.north.run(*words, "--timeout=2s", quiet="--parquet" in words)
        w.expect("D161", done.returncode == 3, f"the old site refuses {words}", (done.returncode, done.stdout[:100]))
    try_all(w.north)
    w.expect("D161", w.south.records() == before, "the new primary has every record")


@case()
def promotion_wakes_late(w):
    """A planned promotion is frozen once the old site has given way. Another ends it, the sites change back, and it wakes."""
    place, *_ = w.link(w.north, w.south, "a")
    for _ in range(8):
        sleeper = w.south.begin("standby", "promote", place, "--primary", w.north.address)
        while sleeper.poll() is None:
            sleeper.send_signal(signal.SIGSTOP)
            if w.north.role() == "retired":
                break
            sleeper.send_signal(signal.SIGCONT)
            time.sleep(0.002)
        # It now hears that, and waits for the frozen standby.
        w.south.signal(signal.SIGSTOP)
        sleeper.send_signal(signal.SIGCONT)
        time.sleep(0.3)
        sleeper.send_signal(signal.SIGSTOP)
        w.south.signal(signal.SIGCONT)
        time.sleep(1)
        is_caught = w.south.role() == "standby"
        w.south.do("standby", "promote", place, "--primary", w.north.address)
        back, *_ = w.link(w.south, w.north, "b")
        w.north.do("standby", "promote", back, "--primary", w.south.address)
        follower = w.south.begin("standby", "follow", place)
        w.south.catch_up()
        follower.kill()
        w.north.do("put", "k", "acknowledged")
        sleeper.send_signal(signal.SIGCONT)
        sleeper.wait()
        if is_caught:
            found = w.run("get", "k", "--cluster", w.both).stdout.strip()
            return w.expect("D161", w.south.role() == "standby", "a promotion that was overtaken does nothing", f"both sites' address now gives {found!r}")
        w.south.begin("standby", "follow", place)
        w.north.do("delete", "k")
    need(lambda: False, "the command was never frozen in time", 0)


@case()
def killed_promotion(w):
    """The old site serves again within 20 s."""
    place, *_ = w.link(w.north, w.south, "a")
    command = w.south.begin("standby", "promote", place, "--primary", w.north.address)
    while command.poll() is None:
        command.send_signal(signal.SIGSTOP)
        if w.north.role() != "primary":
            break
        command.send_signal(signal.SIGCONT)
        time.sleep(0.002)
    need(lambda: w.north.role() == "paused", "the command was not frozen in the pause", 0)
    w.expect("D165", wait(lambda: w.north.run("put", "k", "v", "--timeout=1s", quiet=True).returncode == 0, 23), "the pause lapses")
    command.send_signal(signal.SIGCONT)
    command.wait()
    w.expect("D161", w.run("get", "k", "--cluster", w.both).stdout.strip() == "v", "the command loses nothing when it wakes")


@case(secure=True)
def revoked_names(w):
    """Also a name that is revoked in the last moment, and one that only the standby has revoked."""
    certificates = {name: w.issue(name, "scanner:17") for name in ("early", "last", "own", "good")}
    w.north.do("cert", "revoke", "early")
    place, _, follower = w.link(w.north, w.south, "a")
    w.south.do("cert", "revoke", "own")
    w.south.catch_up()
    follower.kill()
    w.north.do("cert", "revoke", "last")
    w.south.do("standby", "promote", place, "--primary", w.north.address)
    back, *_ = w.link(w.south, w.north, "b")
    for turn in ("south", "north"):
        for name, tls in certificates.items():
            done = w.run("put", f"17/{micros()}/p", "v", "--cluster", w.both, "--tls", tls, "--timeout=3s")
            w.expect("D164", (done.returncode == 0) == (name == "good"), f"the put of `{name}` in the {turn}", done.returncode)
        if turn == "south":
            w.north.do("standby", "promote", back, "--primary", w.south.address)


@case()
def feed_across_sites(w):
    """A reader's cursor is refused at the other site, and still gives an exact copy when its own site is the primary again."""
    copies = {"both": {}, "south": {}}

    def read(name, address):
        done = w.run("changes", f"--cursor={name}", "--hex", "--cluster", address, quiet=True)
        for kind, *fields in (line.split("\t") for line in done.stdout.splitlines()):
            key, rest = (bytes.fromhex(field).decode("latin-1") for field in fields)
            if kind == "put":
                copies[name][key] = rest
            else:
                copies[name] = {old: value for old, value in copies[name].items() if not key <= old < (rest or "\xff")}
        return done.returncode

    def change(site, turn):
        load(site, [f"k{n:03}" for n in range(turn, 300, 3)], f"v{turn}")
        site.do("delete", f"k{turn + 3:03}")
        site.do("delete", f"--from=k{turn}40", f"--to=k{turn}70", "--yes")

    change(w.north, 0)
    place, *_ = w.link(w.north, w.south, "a")
    read("both", w.both), read("south", w.south.address)
    change(w.north, 1)
    w.south.catch_up()
    w.expect("D121", read("south", w.south.address) == 0 and copies["south"] == w.north.records(), "the standby's own feed is exact")
    w.south.do("standby", "promote", place, "--primary", w.north.address)
    w.expect("D122", read("both", w.both) == 2, "the new site refuses the old one's cursor")
    change(w.south, 2)
    w.expect("D121", read("south", w.south.address) == 0 and copies["south"] == w.south.records(), "and goes on after the promotion")
    back, *_ = w.link(w.south, w.north, "b")
    w.north.do("standby", "promote", back, "--primary", w.south.address)
    code = read("both", w.both)
    w.expect("D121", code == 2 or copies["both"] == w.north.records(), "an old cursor is refused or exact after going back", code)


@case()
def shares(w):
    """Two computers back up, and two follow. One writer keeps the last key at most one step behind the first."""
    load(w.north, [f"k{n:05}" for n in range(20000)], "v" * 200)
    place, client = f"{w.store}/a", Driver(w, w.both)
    client("put", "a", "0"), client("put", "z", "0")
    for share in ("1/2", "2/2"):
        w.north.begin("backup", place, "--follow", "--share", share)
        w.south.begin("standby", "follow", place, "--share", share)
        time.sleep(0.4)
    w.south.catch_up()
    number, seen = 0, set()
    for _ in range(15):
        for number in range(number + 1, number + 40):  # noqa: B020
            client("put", "a", str(number)), client("put", "z", str(number))
        records = w.south.records("--consistent")
        seen.add((int(records["a"]), int(records["z"])))
    w.expect("D160", all(0 <= a - z <= 1 for a, z in seen), "the standby's snapshots are moments of the primary", sorted(seen))
    w.south.do("standby", "promote", place, "--primary", w.north.address)
    w.expect("D161", client("get", "a") == client("get", "z") == ("done", str(number)), "a planned cut-over loses nothing")


@case()
def stands_still(w):
    """`status` says so if either follower is gone, and the standby goes on after its links were pruned."""
    load(w.north, [f"k{n:03}" for n in range(300)], "old")
    place, backup, follower = w.link(w.north, w.south, "a")
    for victim in (backup, follower):
        victim.send_signal(signal.SIGSTOP)
        w.expect("D167", wait(lambda: "All is well" not in w.south.run("status", quiet=True).stdout, 20), "`status` reports the lag")
        if victim is follower:
            w.north.do("delete", "--from=k100", "--to=k200", "--yes")
            w.north.do("put", "k005", "new")
            time.sleep(3)
            w.north.do("backup", place, "--prune-before", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()))
        victim.send_signal(signal.SIGCONT)
        w.south.catch_up()
    expect_same(w, "the sites agree after the prune")


@case(sizes=(7, 3))
def dead_range(w):
    """Some of the primary's ranges die first, and the rest take writes for a while."""
    w.north.do("import", input="".join(f"{depot},{micros(n)},p,old\n" for depot in range(1, 21) for n in range(500)))
    place, *_ = w.link(w.north, w.south, "a")

    def home(key):
        return set(json.loads(w.north.do("locate", "--json", key))["replicas"])

    old = f"10/{micros(250)}/p"
    for group in w.north.status()["group_details"] * 3:
        if len(doomed := set(group["replicas"]) - home(f"1/{micros()}/late")) >= 2:
            w.north.run("move", old, f"--to={group['group']}")
            if wait(lambda: doomed <= home(old), 2):  # noqa: B023
                break
    w.south.catch_up()
    w.north.kill(*map(w.north.hosts.index, sorted(doomed)[:2]))
    keys = [f"{depot}/{micros()}/late" for depot in range(1, 21)]
    written = sum(w.north.run("put", key, "late", "--timeout=700ms", quiet=True).returncode == 0 for key in keys)
    need(lambda: written and w.north.records("--timeout=1s") is None, "no range is down, or all are", 0)
    need(lambda: w.run("scan", "--backup", place, quiet=True).stdout.count("\tlate") >= written, "the backup does not go on")
    w.north.kill()
    done = w.south.run("standby", "promote", place, "--stopped", w.north.id)
    w.expect("D162", done.returncode == 3 and w.south.role() == "standby", "it stops and asks", done.stderr)
    w.south.do("standby", "promote", place, "--stopped", w.north.id, "--latest")
    values = list(w.south.records().values())
    w.expect("D162", values.count("old") == 10000 and values.count("late") >= written, "--latest keeps the later writes", written)


def recover(site):
    """Loses two machines of three, and follows the advice of `status`."""
    site.kill(0, 1)
    for node in (0, 1):
        shutil.rmtree(site.world.dir / f"{site.name}-{node}")
    site.start(0, 1, flags=["--join", site.address])

    def obey():
        if advice := re.search(r"`rightlink (vouch --accept-loss[^`]*)`", site.run("status", quiet=True).stdout):
            site.run(*advice[1].split())
        return site.status().get("groups_unavailable") == 0

    need(obey, "no recovery", 120)


@case()
def recoveries(w):
    """Each site recovers from a survivor that has missed some writes."""
    keys = [f"k{n:03}" for n in range(300)]
    load(w.north, keys, "old")
    w.link(w.north, w.south, "a")
    for site, value in ((w.south, "second"), (w.north, "lost")):
        site.kill(2)
        load(w.north, keys[::2] + [value], value)
        w.south.catch_up()
        site.kill()
        site.start(2)
        recover(site)
        if site is w.north:
            w.expect("D167", wait(lambda: "All is well" not in w.south.run("status", quiet=True).stdout, 20), "the standby reports it")
            w.north.begin("backup", f"{w.store}/b", "--follow")
            w.south.begin("standby", "follow", f"{w.store}/b", "--refill")
        w.south.catch_up()
        expect_same(w, f"the sites agree after a recovery in the {site.name}")


@case()
def store_is_lost(w):
    """The store goes with the first site. The standby has a consistent point, and must still be able to take over."""
    w.north.do("put", "k", "v")
    place, *_ = w.link(w.north, w.south, "a")
    w.north.kill()
    if w.relays:
        w.weed.kill()
    else:
        shutil.rmtree(place)
    done = w.south.run("standby", "promote", place, "--stopped", w.north.id)
    w.expect("D162", "--without-backup" in done.stderr, "it says how to go on", done.stderr)
    w.south.do("standby", "promote", place, "--stopped", w.north.id, "--without-backup")
    w.expect("D162", w.run("get", "k", "--cluster", w.both).stdout.strip() == "v", "clients find the point's records")


@case()
def retention_is_lifted_midway(w):
    """Records are expiring at both sites, each at its own pace, when the retention is lengthened or lifted."""
    w.north.do("table", "create", "meters", "--key=timed")
    w.link(w.north, w.south, "a")
    for turn, later in enumerate(["off", "1h", "off"]):
        rows = "".join(f"{depot},{micros(8 - n / 50)},p{turn},v\n" for depot in (1, 2, 3) for n in range(600))
        for span in ("off", "8s", later):
            w.north.do("set", "retention", span, *["--depots=1-2"] * (span != "off"), "--yes")
            w.north.do("table", "set", "meters", f"--retention={span}", "--yes")
            if span == "8s":
                time.sleep(2 + 3 * turn)
            elif rows:
                w.north.do("import", input=rows), w.north.do("import", "--table=meters", input=rows)
                rows = None
        time.sleep(3)
        w.south.catch_up()
        for table in ("default", "meters"):
            expect_same(w, f"the sites agree on `{table}` under a retention that is {later}", f"--table={table}")


@case()
def store_is_lost_within_a_step(w):
    """The follower dies halfway through many changes. The promoted standby has all of them or none."""
    keys = [f"k{n:05}" for n in range(20000)]
    w.north.do("table", "create", "loads", "--key=bytes")
    w.north.do("set", "parcel-index", "on")
    load(w.north, keys, "old"), load(w.north, keys[:500], "old", "--table=loads")
    w.north.do("put", scan := f"7/{micros()}/kept", "old")
    place, _, follower = w.link(w.north, w.south, "a")
    follower.send_signal(signal.SIGSTOP)

    def state(site):
        return site.records("--timeout=30s"), site.records("--table=loads"), site.do("where", "kept", "added", "--timeout=30s")

    def writes():
        return w.south.status()["counters"]["writes"]

    before = state(w.north)
    w.north.do("delete", scan), w.north.do("put", f"7/{micros()}/added", "new")
    w.north.do("delete", "--from=k01000", "--to=k09000", "--yes")
    load(w.north, keys[9000::2] + [f"{key}x" for key in keys], "new"), load(w.north, keys[250:750], "new", "--table=loads")
    after, idle = state(w.north), writes()
    time.sleep(3)
    w.north.kill()
    while writes() < idle + 20:
        follower.send_signal(signal.SIGCONT)
        time.sleep(0.01)
        follower.send_signal(signal.SIGSTOP)
    w.south.do("standby", "promote", place, "--stopped", w.north.id, "--without-backup")
    follower.send_signal(signal.SIGCONT)
    wait(lambda: follower.poll() is not None, 20)
    found = state(w.south)
    need(lambda: found != after, "the follower had finished", 0)
    w.expect("D162", found == before, "the step is undone", (differences(before[0], found[0])[:3], found[2]))
