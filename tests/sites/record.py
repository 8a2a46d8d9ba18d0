"""Records clients at both sites through cut-overs in both directions, under faults, and judges the record.

Each writer has one key, or one chain of keys, and writes rising numbers. So a read names the write that it saw.
"""

import bisect
import collections
import json
import random
import re
import signal
import threading
import time
from datetime import datetime

from cases import case, differences, micros
from world import Driver, Trouble, need, wait

Call = collections.namedtuple("Call", "client name key value start end ending")
CHAIN = 12


class Clients:
    def __init__(self, w, proxy):
        self.w, self.calls, self.views, self.threads, self.is_running, self.errors = w, [], [], [], True, []
        north, south = w.north.address, w.south.address
        for n, (address, timeout) in enumerate([(w.both, 10), (w.both, 10), (w.both, 0.3), (proxy, 10), (north, 1), (south, 1)]):
            self.start(self.insert, f"insert-{n}", Driver(w, address, timeout), n + 1)
        for n, (address, timeout) in enumerate([(w.both, 10), (w.both, 0.3), (proxy, 10)]):
            self.start(self.count_up, f"counter-{n}", Driver(w, address, timeout))
        self.start(self.chain, "chain", Driver(w, w.both, table="chain"))
        self.start(self.transfer, "transfer")
        for site in (w.north, w.south):
            self.start(self.look, site)

    def start(self, work, *arguments):
        def run():
            try:
                for number in range(1, 10**9):
                    if not self.is_running:
                        return
                    work(number, *arguments)
                    time.sleep(0.01)
            except Exception as error:
                self.errors.append(repr(error))

        self.threads.append(thread := threading.Thread(target=run, daemon=True))
        thread.start()

    def stop(self):
        self.is_running = False
        for thread in self.threads:
            thread.join()
        if self.errors:
            raise Trouble(self.errors)

    def call(self, client, driver, name, key, value="-"):
        start = time.time()
        ending, found = driver(name, key, value)
        self.calls.append(Call(client, name, key, found if name == "get" else value, start, time.time(), ending))
        return ending

    def insert(self, number, client, driver, depot):
        key = depot.to_bytes(4, "big") + micros().to_bytes(8, "big") + f"{client}-{number}".encode()
        self.call(client, driver, "put", key, f"{client}-{number}")

    def count_up(self, number, client, driver):
        self.call(client, driver, "put", client, str(number))
        self.call(client, driver, "get", client)

    def chain(self, number, client, driver):
        """Moves a window of keys along, which lie far apart. A snapshot has an unbroken run of them."""
        for name, n in (("put", number), ("delete", number - CHAIN)):
            while n > 0 and self.is_running and self.call(client, driver, name, f"{n * 7919 % 1009:04}-{n}", str(n)) != "done":
                time.sleep(0.05)

    def transfer(self, number, client):
        steps = "".join(json.dumps({"put": f"p{number % 5}/{side}", "value": str(number)}) + "\n" for side in "abc")
        self.w.run("atomic", "--table=loads", "--cluster", self.w.both, input=steps, quiet=True)
        time.sleep(0.1)

    def look(self, number, site):
        """Reads one site alone, whatever its role."""
        start = time.time()
        chain = site.records("--table=chain", "--consistent", "--timeout=2s")
        loads = site.records("--table=loads", "--consistent", "--timeout=2s")
        self.views.append((site, start, time.time(), chain and sorted(filter(None, map(int, chain.values()))), loads))
        time.sleep(0.2)


class Operator:
    def __init__(self, w):
        self.w, self.random, self.primary, self.standby, self.backups = w, random.Random(w.options.seed), w.north, w.south, 0
        self.followers, self.forced, self.planned, self.late = [], [], [], set()
        # With an odd seed each site has one backup, which runs on in every role. With a multiple of three, the work is shared.
        self.keeps_backups, self.running = w.options.seed % 2, {}
        self.shares = [["--share=1/2"], ["--share=2/2"]] if w.options.seed % 3 == 0 else [[]]

    def link(self):
        self.backups += 1
        self.place = f"{self.w.store}/{self.primary.name if self.keeps_backups else self.backups}"
        self.commands = [(self.primary, "backup", self.place, "--follow", *share) for share in self.shares]
        self.commands += [(self.standby, "standby", "follow", self.place, *share) for share in self.shares]
        idle = [None] * len(self.shares)
        self.followers = self.running.pop(self.place, idle) + idle
        self.revive()
        self.fault()
        self.standby.catch_up(120)

    def fault(self):
        w, pick = self.w, self.random.choice
        site, node, which = pick([w.north, w.south]), self.random.randrange(3), self.random.randrange(len(self.commands))
        kind = pick(["kill", "pause", "kill two", "kill follower", "pause follower", "second follower"] + ["cut", "freeze bucket"] * bool(w.relays))
        w.say("FAULT", kind, site.name, node, which)
        seconds, (at, *words) = self.random.uniform(0.3, 4), self.commands[which]
        if kind.startswith("kill") and kind != "kill follower":
            site.kill(*{node, (node + (kind == "kill two")) % 3})
            time.sleep(seconds)
            site.start()
        elif kind in ("pause", "pause follower", "freeze bucket"):
            process = site.nodes[node] if kind == "pause" else self.followers[which] if kind == "pause follower" else w.weed
            process.send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            process.send_signal(signal.SIGCONT)
        elif kind == "cut":
            w.relays[site].is_cut = True
            time.sleep(seconds)
            w.relays[site].is_cut = False
        else:
            other = at.begin(*words)
            time.sleep(seconds)
            if kind == "kill follower":
                self.followers[which], other = other, self.followers[which]
            other.kill()
        self.revive()

    def revive(self):
        """Starts a follower again that has exited, as its unit would."""
        for which, (site, *words) in enumerate(self.commands):
            if not self.followers[which] or self.followers[which].poll() is not None:
                self.followers[which] = site.begin(*words)

    def promote(self, *flags, is_troubled):
        words = ["standby", "promote", self.place, *flags]
        rivals = [self.standby.begin(*words) for _ in range(self.random.randint(1, 2) * is_troubled)]
        if rivals:
            time.sleep(self.random.uniform(0, 0.4))
            rivals[0].send_signal(self.random.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGCONT]))
        said = need(lambda: (done := self.standby.run(*words)).returncode == 0 and done.stdout, "no promotion succeeds", 120)
        for rival in rivals:
            rival.send_signal(signal.SIGCONT)
            rival.wait()
        return said

    def cut_over(self):
        w, old, start = self.w, self.primary, time.time()
        kind = self.random.choice(["planned", "planned", "troubled", "troubled", "killed", "frozen", "running"])
        w.say("CUT-OVER", kind, "from", old.name)
        if kind in ("planned", "troubled"):
            beside = threading.Thread(target=self.fault if kind == "troubled" else None)
            beside.start()
            self.promote("--primary", old.address, is_troubled=kind == "troubled")
            self.planned.append((kind, start, time.time()))
            beside.join()
            # The next fault must not count against this cut-over.
            time.sleep(2)
        else:
            for process in self.followers[: len(self.shares)] if kind == "running" else old.nodes.values():
                process.send_signal(signal.SIGSTOP if kind == "frozen" else signal.SIGKILL)
            choice = self.random.choice(["--latest", "--consistent", "--without-backup"])
            said = self.promote("--stopped", old.id, choice, is_troubled=True)
            if choice == "--without-backup":
                self.promote("--stopped", old.id, is_troubled=False)
            point = datetime.fromisoformat(re.search(r"before (\S+)Z", said)[1] + "+00:00").timestamp()
            time.sleep(3)
            old.signal(signal.SIGCONT)
            old.start()
            self.revive()
            late = need(lambda: (done := w.run("standby", "late-writes", self.place, quiet=True)).returncode == 0 and done, "no late writes", 90)
            self.late |= {json.loads(line)["value"] for line in late.stdout.splitlines()}
            self.forced.append((point, time.time()))
        former, self.primary, self.standby = self.followers, self.standby, old
        if self.keeps_backups:
            self.running[self.place] = [former.pop(0) for _ in self.shares]
        self.link()
        for follower in former:
            follower.kill()


def judge(w, clients, operator, final):
    def is_excused(start, end):
        """Whether some of this time lies between a forced cut-over's point and the end of the old site."""
        return any(point <= end and start <= closed for point, closed in operator.forced)

    kept = set(final.values())
    inserts = [call for call in clients.calls if call.client.startswith("insert")]
    absent = [call for call in inserts if call.ending == "done" and call.value not in kept]
    lost = [call for call in absent if not is_excused(call.end, call.end)]
    w.expect("D161 D162", not lost, "only writes after a forced cut-over's point are missing", (len(lost), lost[:2]))
    unsaved = [call for call in absent if call.value not in operator.late]
    w.expect("D166", not unsaved, f"all {len(absent)} of those are among the late writes", (len(unsaved), unsaved[:2]))
    made = [call for call in inserts if call.ending not in ("done", "unknown") and (call.value in kept or call.value in operator.late)]
    w.expect("D2", not made, "a refused write is at neither site", made[:2])

    for client in sorted({call.client for call in clients.calls if call.client.startswith("counter")}):
        floor, refused, wrong = None, set(), []
        for call in (call for call in clients.calls if call.client == client):
            if call.name == "put" and call.ending not in ("done", "unknown"):
                refused.add(call.value)
            elif call.ending == "done":
                went_back = floor and int(call.value or 0) < int(floor.value or 0) and not is_excused(floor.start, call.end)
                wrong += [(floor, call)] * bool(went_back or call.value in refused)
                floor = call
        w.expect("B3 D163", not wrong, f"{client} never reads an older value", wrong[:1])

    chain = [call for call in clients.calls if call.client == "chain" and call.name == "put" and call.ending == "done"]
    broken, torn, backward, last = [], [], [], {}
    for site, start, end, numbers, loads in clients.views:
        if loads:
            torn += [loads] * any(len({loads.get(f"p{n}/{side}") for side in "abc"}) > 1 for n in range(5))
        # A forced cut-over loses some of the chain's steps, and leaves those keys behind.
        if numbers:
            ends = [call.end for call in chain[max(0, numbers[-1] - CHAIN - 1) : numbers[-1]]] or [start]
            if not is_excused(ends[0], end) and numbers[-min(CHAIN, len(numbers)) :] != list(range(max(1, numbers[-1] - CHAIN + 1), numbers[-1] + 1)):
                broken.append((site.name, start - w.began, numbers))
            if site in last and numbers[-1] < last[site][1] and not is_excused(last[site][0], end):
                backward.append((site.name, start - w.began, last[site][1], numbers[-1]))
            last[site] = start, numbers[-1]
    w.expect("D160", not broken, "each snapshot of a site is one moment of the primary", broken[:2])
    w.expect("D160", not backward, "a site's point never goes back", backward[:2])
    w.expect("D142", not torn, "no site shows a part of an atomic write", torn[:1])

    patient = sorted(call.end for call in inserts if call.client == "insert-0" and call.ending == "done")
    for kind, start, end in operator.planned:
        during = patient[max(0, bisect.bisect(patient, start) - 1) : bisect.bisect(patient, end + 1) + 1]
        wait_s = max(later - earlier for earlier, later in zip(during, during[1:], strict=False))
        w.expect("D165", kind == "troubled" or wait_s <= 5, f"writes wait at most 5 s in a cut-over that is {kind}", f"{wait_s:.1f} s")
    endings = collections.Counter(call.ending for call in clients.calls)
    reads = sum(view[3] is not None for view in clients.views)
    print(f"record: {dict(endings)}, {reads} snapshots, {len(operator.planned)} planned and {len(operator.forced)} forced cut-overs")


@case(secure=True, sizes=(3, 4))
def record(w):
    w.north.do("table", "create", "chain", "--key=bytes")
    w.north.do("table", "create", "loads", "--key=bytes", "--atomic")
    w.north.do("table", "create", "meters", "--key=timed", "--retention=20s")
    w.north.do("set", "parcel-index", "on")
    w.north.do("import", "--table=chain", input="".join(json.dumps({"key": f"{n:04}", "value": "0"}) + "\n" for n in range(0, 1009, 4)))
    operator = Operator(w)
    operator.link()
    proxy = f"127.0.0.1:{w.options.base_port + 60}"
    w.spawn("proxy", [w.program, "proxy", "--listen", proxy, "--cluster", w.both, "--tls", w.issue("proxy", "proxy", "--host=127.0.0.1")])
    clients = Clients(w, f"{w.north.id}+{w.south.id}@{proxy}")
    for _ in range(w.options.cut_overs):
        operator.primary.run("import", "--table=meters", input="".join(f"{n},{micros()},m,v\n" for n in range(40)))
        for _ in range(2):
            operator.fault()
        operator.standby.catch_up(120)
        operator.cut_over()
    clients.stop()
    operator.standby.catch_up()
    for table in ("default", "chain", "loads"):
        found = differences(w.north.records(f"--table={table}"), w.south.records(f"--table={table}"))
        w.expect("D164", not found, f"the sites agree on `{table}`", found[:3])
    final = operator.primary.records()
    judge(w, clients, operator, final)
    parcels = [value for value in final.values() if value.startswith("insert")]
    for site in (w.north, w.south):
        # The backups that were left behind still hold expiry back.
        site.do("set", "max-hold", "10s")
    for site in (w.north, w.south):
        asked = operator.random.sample(parcels, 500) + sorted(value for value in operator.late - set(parcels) if value.startswith("insert"))[:500]
        found = {line.split("\t")[-1] for line in site.run("where", *asked, "--timeout=30s", quiet=True).stdout.splitlines()}
        w.expect("D131", found == set(asked[:500]), f"the {site.name}'s index agrees with its records", found ^ set(asked[:500]))
        w.expect("D60", wait(lambda site=site: site.records("--table=meters") == {}, 120), f"records expire in the {site.name}")
        w.expect("D91", site.run("check", "--timeout=30s").returncode == 0, f"the {site.name}'s tree is sound")
