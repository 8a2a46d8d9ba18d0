"""Clients contend for the same keys with conditional writes, while machines fail and ranges move."""

import collections
import contextlib
import json
import os
import random
import struct
import threading
from time import sleep, time

from rig import FIRST, HOUR, PROXY, key, now

from .commands import FORGOTTEN, Connection, field, fields
from .steps import SINGLE, jolt, join, power_cut, story

# A write's outcome is "ok", "kept", "refused" or "unknown". It `requires` a revision, or 0 for no record.
Read = collections.namedtuple("Read", "start end value revision")
Write = collections.namedtuple("Write", "start end value revision requires outcome")


class Native:
    """Retries on other machines under one id. With little patience, the attempts overlap."""

    def __init__(self, r, patience):
        self.r, self.patience, self.session, self.number, self.stamp = r, patience, os.urandom(8), 0, 0

    def attempt(self, request, patience=2):
        """The kind of the failure, or None, and the response."""
        with contextlib.suppress(OSError, struct.error):
            connection = Connection(self.r, random.choice([*self.r.members, PROXY]), timeout=0.5)
            connection.socket.settimeout(patience)
            failure, reply = connection.ask(field(33, 1) + request)
            self.stamp = max(self.stamp, reply.get(2, 0))
            return failure, reply
        return 0, {}

    def read(self, k):
        failure, reply = self.attempt(field(4, bytes.fromhex(k)))
        return None if failure is not None else (fields(reply[8]).get(1, b"-").decode(), fields(reply[8]).get(2, 0))

    def send(self, k, value, requires, id, patience):
        """One attempt. Gives its outcome and the revision."""
        body = field(1, bytes.fromhex(k)) + field(2, value.encode()) * (value != "-") + (field(4, requires) if requires else field(3, b""))
        failure, reply = self.attempt(field(3, id) + field(34, body), patience)
        if failure is None:
            return ("kept", 0) if 16 in reply else ("ok", fields(reply[6]).get(1, 0))
        return "unknown" if failure in (0, FORGOTTEN) else "refused", 0

    def write(self, k, value, requires):
        self.number += 1
        id, end = b"\x09" + self.session + field(2, self.number) + field(3, self.stamp) + b"\x29" + os.urandom(8), "refused"
        for attempt in range(6):
            outcome, revision = self.send(k, value, requires, id, min(2, self.patience * 4**attempt))
            if outcome in ("ok", "kept"):
                if random.random() < 0.2:
                    sleep(random.choice([0, 0.1, 1]))
                    again = self.send(k, value, requires, id, 2)
                    holds = again[0] not in ("ok", "kept") or again == (outcome, revision)
                    self.r.checks.append({"ids": ["D117"], "holds": holds, "what": "a retry gets its first attempt's outcome", "saw": str((k, value, outcome, revision, again))})
                return outcome, revision
            end = "unknown" if outcome == "unknown" else end
        return end, 0


class Grpc(Native):
    def call(self, method, body, patience=2):
        """The answer's message, or None, and its headers."""
        name = f"body-{threading.get_ident()}"
        with open(name, "wb") as file:
            file.write(b"\0" + struct.pack(">I", len(body)) + body)
        headers = ["-HContent-Type: application/grpc", "-HTE: trailers", f"-Hrightlink-cluster-id: {self.r.cluster_id}"]
        how = ["--http2-prior-knowledge", f"-m{patience}", "-D-", f"-o{name}.out", "--data-binary", "@" + name]
        said = self.r.http(random.choice([*self.r.members, PROXY]), "/rightlink.store.v1.Store/" + method, *how, *headers)[1]
        return fields(open(name + ".out", "rb").read()[5:]) if "grpc-status: 0" in said else None, said

    def read(self, k):
        self.attempt(field(9, bytes.fromhex(k)))  # This fetches a stamp.
        reply = self.call("Get", field(1, bytes.fromhex(k)))[0]
        return None if reply is None else (reply.get(1, b"-").decode(), reply.get(2, 0))

    def send(self, k, value, requires, id, patience):
        parts = [bytes.fromhex(k), *[value.encode()] * (value != "-"), id, field(2, requires) if requires else field(1, 1)]
        reply, said = self.call("DeleteIf" if value == "-" else "PutIf", b"".join(field(n, part) for n, part in enumerate(parts, 1)), patience)
        if reply is None:
            return "refused" if "rightlink-outcome: refused" in said else "unknown", 0
        return "ok" if reply.get(1) else "kept", reply.get(2, 0)


class Command:
    def __init__(self, r, patience):
        self.r, self.timeout = r, f"--timeout={int(patience * 1000)}ms"

    def read(self, k):
        done = self.r.run("get", "--hex", "--json", k, quiet=True)
        if done.returncode:
            return ("-", 0) if done.returncode == 1 else None
        record = json.loads(done.stdout)
        return bytes.fromhex(record["value_hex"]).decode(), int(record["revision"])

    def write(self, k, value, requires):
        words = ["delete", k] if value == "-" else ["put", k, value.encode().hex(), "--json"]
        done = self.r.run(*words, "--hex", f"--if-revision={requires}" if requires else "--if-absent", self.timeout, at=random.choice([None, [PROXY]]), quiet=True)
        return {0: "ok", 1: "kept", 3: "refused"}.get(done.returncode, "unknown"), int(json.loads(done.stdout or "{}").get("revision") or 0)


def faults_of(events):
    """What is wrong with one key's history. Each value is written once, and each write is conditional."""
    writes = [e for e in events if isinstance(e, Write)]
    known = sorted((e for e in events if e.revision and e.value != "-"), key=lambda e: e.revision)
    revisions = {e.value: e.revision for e in known}
    if len({(e.value, e.revision) for e in known}) != len(revisions) or len(set(revisions.values())) != len(revisions):
        yield "D118", "a value has two revisions, or two values have one", ""
    latest_start = 0
    for e in sorted(known, key=lambda e: (e.revision, e.start)):
        if e.end < latest_start:
            yield "D118", "a revision went back", e
        latest_start = max(latest_start, e.start)
    made = [w for w in writes if w.outcome == "ok" or w.value in revisions]
    possible = [w for w in writes if w.outcome in ("ok", "unknown")]
    for requires, count in collections.Counter(w.requires for w in made).items():
        if count > (1 if requires else 1 + len({w.requires for w in possible if w.value == "-"})):
            yield "D116", "two writes that required the same state were made", [w for w in made if w.requires == requires][:3]
    for w in made:
        if revisions.get(w.value, w.requires + 1) <= w.requires:
            yield "D118", "a write did not raise the revision", w
    for w in writes:
        if w.outcome == "kept" and not any(other.requires == w.requires and other.start < w.end for other in possible):
            yield "D116 D117", "a condition failed although nothing else was written", w


@story(130, safe="D1 D18 D71 D116", volatile=True)
def conditions(r):
    histories, done = collections.defaultdict(list), threading.Event()

    def contend(name, client):
        for number in range(10**9):
            if done.wait(0.02):
                return
            # Some keys last, and move with their ranges. Others are new each second, at the right edge. Only "lease" keys are deleted.
            micros = random.choice([r.began - HOUR // 2, now() // 10**6 * 10**6])
            parcel = random.choice(["claim", "lease"])
            k, start = key(FIRST + random.choice([0, 7]), micros, parcel), now()
            if not (found := client.read(k)):
                continue
            histories[k].append(Read(start, now(), *found))
            if parcel == "claim":
                r.claim("get/once", start, now(), k, found[0])
            value, start = "-" if parcel == "lease" and found[1] and random.random() < 0.3 else f"c{name}.{number}", now()
            outcome, revision = client.write(k, value, found[1])
            histories[k].append(Write(start, now(), value, revision, found[1], outcome))
            told = "refused" if outcome == "kept" else outcome
            r.claim(*(("clear/once", start, now(), k, k + "00") if value == "-" else ("put/once", start, now(), k, value)), outcome=told)

    forged = [Write(1, 2, "a", 5, 0, "ok"), Write(3, 4, "b", 6, 5, "ok"), Write(3, 4, "c", 5, 5, "ok"), Read(5, 6, "a", 5), Write(7, 8, "d", 0, 6, "kept")]
    r.need(len({what for _, what, _ in faults_of(forged)}) == 5, "the judge misses a fault of a forged history")
    r.found(range(6), leaf=8)
    r.start_proxy(PROXY)
    r.load("-past=20", ways="native hasty grpc cli".split() * 2)
    clients = [kind(r, patience) for kind in (Native, Native, Grpc, Command) for patience in (0.004, 0.03, 2)]
    threads = [threading.Thread(target=contend, args=pair, daemon=True) for pair in enumerate(clients)]
    for thread in threads:
        thread.start()
    r.disk(*r.members, slow=4000)
    try:
        for step in (r.fill, lambda: power_cut(r), lambda: join(r, 6), lambda: r.fill(parcel="more"), lambda: power_cut(r, share=0.5)):
            step()
            r.settle()
            ends = time() + 15
            while time() < ends:
                jolt(r, kinds=SINGLE + ("clock", "kill", "pause"))
                r.settle()
        r.need(all(thread.is_alive() for thread in threads), "a client failed")
    finally:
        done.set()
        for thread in threads:
            thread.join()
    found = [(ids, what, (k, saw)) for k, events in histories.items() for ids, what, saw in faults_of(events)]
    for ids, what, saw in found[:50]:
        r.expect(ids, False, "never: " + what, saw)
    r.expect("D116 D118", not found, "every key's history is sound")
    outcomes = collections.Counter(e.outcome for events in histories.values() for e in events if isinstance(e, Write))
    r.notes.append(f"conditional writes: {dict(outcomes)}")
    r.need(outcomes["ok"] > 300 and outcomes["kept"] > 100, "too few conditional writes contended")
