"""Callers that are revoked, greedy or aimed at a dead range, and must not get in or hurt the others."""

import concurrent.futures, contextlib, json, os, random, struct, threading
from time import sleep, time

from rig import key, now
from .commands import Connection, field
from .security import EVERY_DEED
from .steps import anyone, jolt, places_apart, power_cut, story

LIGHT = "native native hasty grpc grpc cli".split() * 2


def pipeline(r, i, requests, tls=None):
    """Sends the requests without waiting, and gives how many were answered."""
    answered = 0
    with contextlib.suppress(OSError, struct.error):
        c = Connection(r, i, tls)
        frames = b"".join(struct.pack(">I", len(m)) + m for m in (field(1, n + 2) + request for n, request in enumerate(requests)))
        threading.Thread(target=c.socket.sendall, args=(frames,), daemon=True).start()
        while answered < len(requests):
            c.stream.read(struct.unpack(">I", c.stream.read(4))[0])
            answered += 1
    return answered


@story(70, safe="D84 D86", secure=True)
def revoked_at_start(r):
    """Revoked callers of each role knock without a pause while nodes start: some that were down for the revocation, and some on empty disks."""
    r.found(range(3))
    r.load(ways=LIGHT, warm=0)
    for turn in range(2):
        roles = {f"admin{turn}": "admin", f"machine{turn}": "machine", f"proxy{turn}": "proxy"}
        callers = [r.issue(name, role, *["--host=10.0.0.1"] * (role != "admin")) for name, role in roles.items()]
        intruders = r.load("-stay", "-pause=2ms", "-intruders", ",".join(callers * 3), ways=[], warm=2)
        r.fault("revocation, with this one down:", absent := random.choice(sorted(r.members)))
        r.kill(absent)
        for name in roles:
            r.run("cert", "revoke", name)
            r.claim("barred", now(), 2**62, name, "D84", EVERY_DEED)
        r.start(absent)
        r.settle()
        for i in sorted(r.members):
            r.fault(how := random.choice(["kill", "disk wiped", "reboot"]), i)
            r.kill(i), r.wipe(*[i] * (how == "disk wiped")), r.reboot(*[i] * (how == "reboot")), r.start(i)
            r.settle()
        power_cut(r)
        r.settle()
        r.unload(intruders)


def dead_range(r, hung):
    """A group is dead, or can never elect a leader. Lookups of over a thousand of its extents arrive at once at the other machines."""
    r.found(range(6), leaf=0)
    r.fill()
    sleep(2)
    depots = range(2000, 6000)
    for first in depots[::100]:  # Each depot becomes an extent of its own, by the request with which `import` spreads a range.
        some = [[bytes.fromhex(k) for k in (key(d, 10, "p"), key(d, 20, "p"), key(d, 0), key(d, 15))] for d in range(first, first + 100)]
        pipeline(r, 0, [field(6, field(1, k) + field(2, b"v")) for keys in some for k in keys[:2]])
        pipeline(r, 0, [field(10, b"\x0d\x0c" + low + b"\0\x0c" + high) for _, _, low, high in some])
    r.load("-past=50", ways=LIGHT)
    r.run("hold", "moves", "90s")
    down = next((g for g in r.groups() if 0 not in g), r.groups()[0])[:2]
    c = Connection(r, 0)
    routes = {k: c.ask(field(9, k))[1].get(5, b"") for k in (bytes.fromhex(key(d, 10, "p")) for d in depots)}
    lost = [field(4, k) for k, route in routes.items() if all(r.addr(i).encode() in route for i in down)]
    r.need(len(lost) > 1000, f"only {len(lost)} extents are on those machines")
    others = sorted(r.members - set(down))
    r.fault("one of a group killed, and one disk hung" if hung else "two of a group killed", down)
    healthy = places_apart(r, down, 8)
    r.disk(*down[1:] * hung, hang=1), r.kill(*down[: 2 - hung])
    # A member with a hung disk can still confirm reads, so the judge is not told that it is down.
    with contextlib.nullcontext() if hung else r.outage(down, 30, "B7 D21"):
        sleep(8 if hung else 3)
        for i in others:
            # A machine reads many requests at once only when it has seen that their answers are small.
            lookups = [field(4, bytes.fromhex(key(*healthy[0], "x")))] * 1000 + lost * 2
            with concurrent.futures.ThreadPoolExecutor() as pool:
                flood = pool.submit(pipeline, r, i, lookups)
                codes = [r.put(key(*place, f"p{now()}"), at=[i]) for place in healthy]
            r.expect("B7 D21", not any(codes), "ranges on other machines are served meanwhile", codes)
            r.expect("B6 D9", flood.result() == len(lookups), "each lookup is answered", flood.result())
            r.expect("D92 D98", r.http(i, "/livez")[0] == 200, "the machine that was asked is alive")
    r.disk(*down, hang=0), r.revive()


story(60, safe="B2 D21", name="dead-range")(lambda r: dead_range(r, hung=False))
story(60, safe="B2 D21", name="leaderless-range")(lambda r: dead_range(r, hung=True))


@story(50, safe="D88", cache_mb=64)
def greedy_callers(r):
    """One caller pipelines scans of large pages, and then writes that are stamped in the future. Memory and the other callers must not suffer."""
    r.found(range(3), leaf=0)
    r.run("import", input="".join(f"5,{10**15 + n},p,{'v' * 1000}\n" for n in range(3000)))
    r.load(ways=LIGHT)
    scans = [field(5, field(1, bytes.fromhex(key(5))) + field(2, bytes.fromhex(key(6))))] * 8000
    stamped = lambda n: field(3, b"\x09" + os.urandom(8) + field(2, 1) + field(3, 2**50)) + field(6, field(1, bytes.fromhex(key(6, n, "p"))) + field(2, b"v"))
    for name, requests in (("pipelined scans", scans), ("stamps from the future", [stamped(n) for n in range(8000)])):
        r.fault(name)
        with r.window("D27 D88", "one caller sends " + name):
            ends = time() + 12
            while time() < ends:
                callers = [threading.Thread(target=pipeline, args=(r, i, requests)) for i in r.members]
                [caller.start() for caller in callers]
                [caller.join() for caller in callers]


@story(70, safe="D6 D27", secure=True, cache_mb=64)
def fair_shares(r):
    """Three machines share one core. One certificate floods them with recorded puts and long scans, and another's clients must be served."""
    r.cores = dict.fromkeys(range(3), str(random.choice(sorted(os.sched_getaffinity(0)))))
    r.found(range(3), leaf=0)
    r.run("import", input="".join(f"5,{10**15 + n},p,{'v' * 100}\n" for n in range(5000)))
    r.load(ways="native native grpc".split())
    admin, greedy = os.environ["RIGHTLINK_TLS"], r.issue("greedy", "scanner:1-2000")
    scans = [field(5, field(1, bytes.fromhex(key(5))) + field(2, bytes.fromhex(key(6))))] * 4000
    for is_troubled in (False, True):
        r.fault("one caller's flood")
        os.environ["RIGHTLINK_TLS"] = greedy
        flood = r.load("-stay", "-pause=200ms", ways=["flood"] * 4, warm=0)
        os.environ["RIGHTLINK_TLS"] = admin
        scanners = [threading.Thread(target=pipeline, args=(r, i, scans, greedy), daemon=True) for i in r.members]
        [scanner.start() for scanner in scanners]
        if is_troubled:
            for _ in range(6):
                jolt(r, kinds=["pause", "slow disk", "kill"], i=anyone(r))
        else:
            with r.window("D147", "another caller floods"):
                sleep(15)
        r.unload(flood)
        r.must_serve("D27", "after a flood", after=15)
    shed = sum(line.endswith("overloaded\n") for name in r.records[1:] for line in open(name))
    r.notes.append(f"{shed:,} puts of the flood were answered OVERLOADED")
    r.need(shed, "the flood was no overload")


@story(40, safe="D27")
def slow_syncs(r):
    """Every sync takes a tenth of a second. A sync takes any number of writes, so the Rust client must refuse none."""
    r.found(range(3), leaf=0)
    r.load(ways=LIGHT)
    r.fault("every disk is slow")
    r.disk(*r.members, slow=200000)
    report = json.loads(r.run("bench", "--beside-real-records", "--rate=2000", "--connections=1", "--duration=15s", "--mix=100/0/0", "--json").stdout)
    r.disk(*r.members, slow=0)
    r.expect("D27", not report["errors"], "writes that slow disks can take are served", report["errors"])


@story(30)
def slips(r):
    """An operator's slips, and faults at boot that pass."""
    r.found(range(3))
    r.kill(0, 1)
    r.start(3, join=[2])
    sleep(3)
    r.expect("D49", r.run("init", at=[3]).returncode != 0, "`init` founds no cluster on a spare of a live one")
    os.makedirs("others/node-0/precious")
    os.environ["RIGHTLINK_CACHE_MB"] = "many"
    code = r.run("local", "up", "--dir=local", "--watermark-dir=others", at=()).returncode
    del os.environ["RIGHTLINK_CACHE_MB"]
    r.expect("B18", code != 0 and os.path.isdir("others/node-0/precious"), "a failed `local up` removes only what it made", code)
    for address in ("192.168.77.99:7000", "not-yet.invalid:7000"):
        r.expect("D98", r.run("node", "--insecure", "--dir=late", f"--listen={address}", at=(), limit=60).returncode == 1, "an address that is not up yet is worth a restart", address)
