"""Commands that arrive late, callers of another cluster or without the right, and input that could be misread."""

import os
import re
import signal
import subprocess
from time import sleep

from rig import CLIENTS, HOUR, PROXY, key, now, sh

from .clients import call, deadline
from .commands import INVALID, Connection, field
from .steps import OPERATOR, anyone, as_operator, jolt, power_cut, story


def rows(r, depot):
    return r.run("scan", f"--from={depot}", f"--to={depot + 1}", quiet=True).stdout.splitlines()


@story(110)
def late_commands(r):
    """The network holds a command's request up until it has given up, or was killed, and a later one has succeeded."""
    r.found(range(3))
    r.load(ways="native hasty grpc cli".split())
    r.inside(OPERATOR)
    long, yesterday, arrived = "p" * 400, now() - 24 * HOUR, 0
    for turn, (what, how) in enumerate((what, how) for what in ("set", "put", "delete") for how in ("times out", "is killed")):
        depot = 2 * turn + 1
        words = {
            "set": ["set", "retention", "1h", "--yes", "--depots=" + ",".join(map(str, range(1, 400, 2)))],
            "put": ["put", f"{depot}/{yesterday}/p", long],
            "delete": ["delete", "--yes", f"--from={depot}", f"--to={depot}/{now()}/{long}"],
        }[what]
        r.fault(f"a `{what}` is held up and {how}")
        # Only the request itself is this long.
        rules = f"ip saddr {r.host(OPERATOR)} meta length > 400"
        chain = "add table ip {0}; add chain ip {0} c {{ type filter hook input priority {1}; }}; add rule ip {0} c {2}"
        for i in r.members:
            sh(f"{' '.join(r.inside(i))} nft 'flush ruleset; {chain.format('hold', 0, rules + ' drop')}; {chain.format('seen', 1, rules + ' counter')}'")
        with as_operator(r):
            first = r.spawn(r.command(*words, "--timeout=1s"), "late.log")
        sleep(0.7)
        if how == "is killed":
            first.kill()
        r.need(first.wait() != 0, "the command was not held up")
        sleep(0.5)
        r.need(r.run("set", "retention", "off").returncode == 0, "the later `set` failed")
        r.need(r.run("import", input="".join(f"{depot},{yesterday + n},p,kept\n" for n in range(100))).returncode == 0, "the import failed")
        for i in r.members:
            sh(f"{' '.join(r.inside(i))} nft delete table ip hold")
        counters = [[*r.inside(i), "nft", "list", "ruleset"] for i in r.members]
        arrived += bool(r.wait(lambda counters=counters: any(re.search(rb"packets [1-9]", subprocess.check_output(c)) for c in counters), 8))
        sleep(18 if what == "set" else 2)
        found = rows(r, depot)
        r.expect("D107 B18", len(found) == 100 and all(row.endswith("kept") for row in found), "a late command undoes no later one", (what, how, len(found)))
    r.notes.append(f"{arrived} of 6 requests arrived late")
    r.need(arrived >= 3, "too few requests arrived late")


@story(60, safe="D81", secure=True)
def rights(r):
    """Only `+erase` lets a scanner or a proxy remove a range, and `+add-only` destroys nothing, whichever machine leads."""
    r.found(range(3))
    r.start_proxy(PROXY)
    r.start_proxy(PROXY + 1, role="proxy:17+erase")
    r.load(ways="native hasty grpc cli".split())
    plain, eraser, adder = (r.issue(name, "scanner:17" + right) for name, right in (("plain", ""), ("eraser", "+erase"), ("adder", "+add-only")))
    clear = field(8, field(1, bytes.fromhex(key(17))) + field(2, bytes.fromhex(key(18))))
    for turn in range(4):
        base = now() - HOUR
        r.run("import", input="".join(f"{depot},{base + n},p,v\n" for depot in (17, 18) for n in range(50)))
        before, k = rows(r, 17), bytes.fromhex(key(17, base, "p"))
        for who, i in [(who, i) for who in (plain, adder) for i in (anyone(r), PROXY, PROXY + 1)] + [(eraser, PROXY)]:
            r.expect("D108", Connection(r, i, who).ask(clear)[0] == 7, "a range delete without the right is denied", (who, i))
            code = r.run("expire", "--depot=17", f"--before={now()}", f"--tls={who}", at=[i]).returncode
            r.expect("D108", code == 3, "so is `expire`", (who, i, code))
        for i in (anyone(r), PROXY, PROXY + 1):
            c = Connection(r, i, adder)
            revision = re.search(r'"revision":"(\d+)"', r.run("get", "--json", "--hex", k.hex()).stdout)[1]
            deeds = [field(7, k), field(6, field(1, k) + field(2, b"other"))] + [field(34, field(1, k) + value + field(4, int(revision))) for value in (b"", field(2, b"other"))]
            r.expect("D119", all(c.ask(deed)[0] == 7 for deed in deeds), "an add-only scanner neither deletes nor overwrites", i)
            r.expect("D119", c.put(k, b"v") is None, "it may send a record again", i)
        r.expect("D108 D119", rows(r, 17) == before, "what was denied changed nothing")
        r.expect("D119", Connection(r, PROXY, adder).put(k + b"new", b"v") is None, "it may add a record")
        r.expect("D108", r.run("expire", "--depot=18", f"--before={now()}", f"--tls={eraser}").returncode == 3, "the right holds only for its depots")
        code = r.run("expire", "--depot=17", f"--before={now()}", f"--tls={eraser}", at=[PROXY + 1] if turn % 2 else None).returncode
        r.expect("D108", code == 0 and not rows(r, 17) and len(rows(r, 18)) == 50 * (turn + 1), "with the right, a depot is erased")
        jolt(r, kinds=["kill", "pause", "reboot"])
        r.settle()


@story(60)
def expired_puts(r):
    """Under a retention, old keys are refused. One fast clock refuses nothing, and a retry of a put that was taken is not refused."""
    r.found(range(3))
    r.start_proxy(PROXY)
    old = bytes.fromhex(key(17, now() - 2 * HOUR, "early"))
    r.need(r.wait(lambda: Connection(r, 0).put(old, b"v", 1) is None, 10), "a put failed")
    r.run("set", "retention", "1h", "--depots=17", "--yes")
    r.until("D61", "an old record goes", lambda: not rows(r, 17), 25)
    r.expect("D61", Connection(r, 1).put(old, b"v", 1) is None and not rows(r, 17), "a retry is recognised, and brings nothing back")
    for turn, i in enumerate([*r.members] * 2):
        r.fault("one clock is a day ahead", i)
        r.disk(i, clock=86400)
        jolt(r, kinds=["kill", "stop"], i=anyone(r))
        r.settle()
        sleep(3)
        late, fresh = now() - 2 * HOUR, now() - HOUR // 2
        for at in (anyone(r), PROXY):
            r.expect("D60 D61", r.run("put", f"17/{fresh}/at{at}", "v", at=[at]).returncode == 0, "a key that has not expired is taken")
            r.expect("D61", Connection(r, at).put(bytes.fromhex(key(17, late, "p")), b"v") == INVALID, "one that has is refused")
            said = call(r, at, "Put", field(1, bytes.fromhex(key(17, late, "g"))) + field(2, b"v") + deadline(r, at, key(17, late, "g"), 5), 5)
            r.expect("D61 D4", "grpc-status: 3" in said and "expired" in said and "rightlink-outcome: refused" in said, "over gRPC too", said)
        done = r.run("import", input=f"17,{late},i,v\n17,{fresh},i,v\n18,{late},i,v\n")
        counts = len(rows(r, 17)), len(rows(r, 18))
        r.expect("D12 D61", done.returncode == 1 and counts == (3 * (turn + 1), turn + 1), "`import` stores the rest, and exits with 1", (done.returncode, counts))
        r.disk(i, clock=0)


@story(70, safe="D48")
def moved_hosts(r):
    """Every address of a cluster passes to another cluster for a while, under clients and a proxy that keep running."""
    r.found(range(3))
    r.start_proxy(PROXY)
    r.load(warm=0)
    r.load("-stay", at=[PROXY])
    ours = r.cluster_id
    for turn in range(2):
        r.fault("the hosts run another cluster")
        r.kill(*r.members)
        sh("mkdir ours; mv n[012] home[012] shm[012] ours; mkdir shm0 shm1 shm2")
        r.found(range(3))
        if turn:
            r.kill(PROXY)
            r.start_proxy(PROXY)
        with r.window("D48", "only another cluster answers", "nowrites"):
            sleep(8)
        for i in (0, PROXY):
            # `curl` 7.88 drops a refusal that arrives before it has sent the request's body.
            said = subprocess.check_output([f"{r.tools}/recorder", "-one-call", "-cluster", r.addr(i)], text=True)
            r.expect("D48", said == "9\n", "a gRPC call that names no cluster is refused", (i, said))
        scan = r.run("scan")
        r.expect("D48", (scan.returncode, scan.stdout) == (0, ""), "the other cluster has taken no record")
        r.kill(*r.members, *[PROXY] * turn)
        sh("rm -rf n[012] home[012] shm[012]; mv ours/* .; rmdir ours")
        r.use_cluster(ours)
        r.start(*r.members), r.start_proxy(*[PROXY] * turn)
        r.settle()
        r.until("D74", "the proxy is ready again", lambda: r.http(PROXY, "/readyz")[0] == 200, 15)
        sleep(3)


@story(30)
def odd_input(r):
    """Files as spreadsheets save them, ambiguous ones, malformed settings and SIGHUP."""
    r.found(range(3))
    r.start_proxy(PROXY)
    r.load("-stay", at=[*r.members, PROXY], ways="native hasty grpc cli".split())
    clean = "7,2027-01-01T08:00:00Z,1Z9,Tür 4\n7,2027-01-01T08:00:05Z,1ZA,belt 2\n"
    seconds = clean.replace("2027-01-01T08:00:0", "179879040").replace("Z,", ",")

    def imported(data, *flags):
        r.run("delete", "--from=7", "--to=8", "--yes", quiet=True)
        with open("input", "wb") as file:
            file.write(data if isinstance(data, bytes) else data.encode())
        return r.run("import", "input", *flags), rows(r, 7)

    wanted = imported(clean)[1]
    r.need(len(wanted) == 2, "a clean file is not imported")
    titled = "Scans of Friday\n\nDepot;TIME;Parcel;Value\n" + clean.replace(",", ";") + ";;;\n"
    for data in (clean.replace(",", "\t"), clean.replace("\n", "\r\n"), clean.replace("\n", "\r"), clean.replace(",", " , "), titled, titled.encode("utf-8-sig"), clean.encode("utf-16")):
        done, found = imported(data)
        r.expect("D109", done.returncode == 0 and found == wanted, "an ordinary file gives the records of a clean one", data)
    wide = clean.replace("\n", ",more\n")
    done, found = imported(wide)
    r.expect("D109", done.returncode and "header" in done.stderr and not found, "a further column that no header names imports nothing")
    ambiguous = [(seconds, "--time-unit", "s"), (clean.replace("Z,", ","), "--time-zone", "UTC"), ("depot,time,parcel,value,note\n" + wide, "--extra-fields", "drop"),
                 (clean.encode("cp1252"), "--encoding", "windows-1252")]
    for data, flag, choice in ambiguous:
        done, found = imported(data)
        r.expect("D109", done.returncode and flag in done.stderr and not found, "an ambiguous file imports nothing, and the flag is named", flag)
        r.expect("D109", imported(data, flag, choice)[1] == wanted, "that flag settles it", flag)
    done = r.run("delete", "--yes", "--from=7/1798790403", "--to=8")
    r.expect("D109", done.returncode == 2 and "--time-unit" in done.stderr and rows(r, 7) == wanted, "a bound in seconds is refused")
    r.run("put", "7/2027-01-01T08:00:00Z/\x1b[2J", "\x1b]0;title\x07")
    shown = "".join(rows(r, 7)) + imported("7,\x1b[2Jyesterday,p,v\n")[0].stderr
    r.expect("D110", "\x1b" not in shown and "\x07" not in shown, "no key, value or bad line reaches the terminal raw")

    for name, value in (("RIGHTLINK_IO_THREADS", "some"), ("RIGHTLINK_JOIN", "no port")):
        os.environ[name] = value
        code = r.run("node", "--dir=unused", "--listen=127.0.0.1:7001", at=(), limit=10).returncode
        del os.environ[name]
        r.expect("D51", code == 2, "a malformed setting stops a node", name)
    r.fault("SIGHUP")
    with r.window("D111", "every process gets SIGHUP"):
        r.send(signal.SIGHUP, *r.members, PROXY)
        sleep(3)
    r.expect("D111", all(map(r.running, [*r.members, PROXY])), "SIGHUP ends no node or proxy")


@story(25, secure=True)
def damaged_records(r):
    """A TLS record that cannot be decrypted arrives before a client's greeting, or behind its requests. Only that connection may end."""
    r.found(range(3))
    r.start_proxy(PROXY, PROXY + 1)
    r.load(ways="native hasty grpc cli".split())
    scanner = r.issue("scanner", "scanner:17")
    for i, has_greeted in ((0, False), (PROXY, False), (1, True), (PROXY + 1, True)):
        r.fault("a damaged record", i)
        c = Connection(r, i, scanner, greets=has_greeted)
        if has_greeted:
            request = field(1, 2) + field(6, field(1, bytes.fromhex(key(17, now(), "p"))) + field(2, b"v"))
            c.socket.sendall(len(request).to_bytes(4, "big") + request)
        os.write(c.socket.fileno(), b"\x17\x03\x03\x00\x20" + bytes(32))
        sleep(2)
        r.expect("D98", r.running(i), "a damaged TLS record stops no process", (i, "after" if has_greeted else "before", "the greeting"))
        r.revive()
        r.settle()


@story(40, secure=True)
def revoked_proxy(r):
    """A write id is used up by way of a proxy, which is then revoked. Another write under that id must be stored, or not acknowledged.

    Under half of the ids the proxy sends the very write that is to come, and then undoes it."""
    r.found(range(3))
    r.start_proxy(PROXY, PROXY + 1, role="proxy:17")
    r.may_exit.add(PROXY)
    r.need(r.wait(lambda: all(r.http(p, "/readyz")[0] == 200 for p in (PROXY, PROXY + 1)), 15), "the proxies are not ready")
    scanner, k = r.issue("scanner", "scanner:17"), bytes.fromhex(key(17, now(), "p"))
    c = Connection(r, 0, scanner)
    stamps = dict.fromkeys(range(1, 34, 2), c.ask(field(9, k))[1].get(2, 0))
    for number in range(1, 35):
        value = b"real %d" % number if number in stamps else b"stolen"
        r.need(Connection(r, PROXY, scanner).put(k, value, number, stamp=stamps.get(number)) is None, "a put failed")
    r.need(c.put(k, b"real 33", 33, stamp=stamps[33]) is None and c.get(k) == b"stolen", "the ids are not used up")
    r.need(r.run("cert", "revoke", f"p{PROXY}").returncode == 0, "the revocation failed")
    numbers = iter(range(1, 33))
    for fault in (lambda: None, lambda: jolt(r, kinds=["kill"], i=r.groups()[0][0]), lambda: power_cut(r), lambda: refill(r)):
        fault()
        r.settle()
        sleep(2)
        for i in sorted([*r.members, PROXY + 1] * 2):
            value = b"real %d" % (number := next(numbers))
            failure = Connection(r, i, scanner).put(k, value, number, stamp=stamps.get(number))
            is_stored = r.run("get", "--hex", k.hex(), quiet=True).stdout.strip() == value.hex()
            r.expect("D83 D114", is_stored or failure is not None, "a write under a used id is not acknowledged and dropped", (i, failure))


def refill(r):
    """Replaces every disk in turn, so that each replica is a copy."""
    for i in sorted(r.members):
        r.fault("disk replaced", i)
        r.kill(i), r.wipe(i), r.start(i)
        r.settle("D30")


@story(40)
def host_names(r):
    """One name stands for every machine and for a silent address, and then cannot be looked up."""

    def publish(some):
        with open("hosts", "w") as file:
            file.writelines(f"{r.host(i)} store.test\n" for i in some)

    publish([OPERATOR, 0, 1, 2])
    sh("echo 'hosts: files' > nsswitch; mount --bind nsswitch /etc/nsswitch.conf; mount --bind hosts /etc/hosts")
    r.found(range(3))
    r.deafen([OPERATOR], [CLIENTS, PROXY, 3])
    name = "store.test:11300"
    r.launch(PROXY, ["proxy", "--insecure", "--listen", r.addr(PROXY), "--cluster", name])
    r.launch(3, ["node", "--insecure", "--dir=n3", "--listen", r.addr(3), "--join", name])
    r.members.add(3)
    r.settle("D41 D112")
    r.until("D112", "a proxy reaches the name", lambda: r.http(PROXY, "/readyz")[0] == 200, 15)
    r.load("-stay", at=[PROXY], ways="native hasty grpc cli".split())
    for i in range(3):
        r.fault("pause", i)
        r.pause(i)
        sleep(2)
        r.expect("D112", r.run("put", "k", str(i), "--cluster", name, at=()).returncode == 0, "a name is reached although two of its addresses are silent")
        r.wake(i)
        r.settle()
    r.fault("the name cannot be looked up")
    publish([])
    with r.window("D112", "the name cannot be looked up"):
        for i in range(3):
            jolt(r, kinds=["kill"], i=i)
            r.settle()


@story(30, secure=True)
def one_sided_renewals(r):
    """Every machine's certificate is renewed with one that serves only for dialling, and then only for answering."""
    r.found(range(3))
    r.load(ways="native hasty grpc cli cli".split())
    for usage in ("clientAuth", "serverAuth"):
        r.fault("certificates are renewed with only " + usage)
        with r.window("D113", "a renewal that would not work"):
            for i in r.members:
                extensions = f"-addext basicConstraints=CA:false -addext subjectAltName=IP:{r.host(i)},URI:rightlink:machine -addext extendedKeyUsage={usage}"
                sh(f"cd rightlink-certs && openssl req -x509 -CA ca.pem -CAkey ca-key.pem -key m{i}/key.pem -subj /CN=m{i} {extensions} -out new && mv new m{i}/cert.pem")
            sleep(8)
