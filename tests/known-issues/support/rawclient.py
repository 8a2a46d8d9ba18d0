"""A minimal client of Rightlink's own protocol (standard library only), and a local cluster.

The program is $RIGHTLINK. Data goes to a fresh directory under $TMPDIR.
"""

import os
import socket
import struct
import subprocess
import urllib.request
from collections.abc import Container, Iterable
from typing import Any

import commands
from patience import PATIENCE_SECONDS, eventually
from rig import LocalCluster
from verdict import fail

BIN = os.environ["RIGHTLINK"]
KINDS = dict(enumerate("UNKNOWN INVALID UNAVAILABLE BUSY OVERLOADED DISK_FULL FORGOTTEN DENIED".split())) | {12: "ROLLED_BACK"}


def varint(n):
    out = bytearray()
    while n > 127:
        out.append(n & 127 | 128)
        n >>= 7
    return bytes(out + bytes([n]))


def num(tag, n):
    return varint(tag << 3) + varint(n)


def blob(tag, b):
    return varint(tag << 3 | 2) + varint(len(b)) + b


def opt(tag, b):
    return b"" if b is None else blob(tag, b)


def parse(b):
    fields, at = {}, 0

    def take():
        nonlocal at
        n = shift = 0
        while True:
            n |= (b[at] & 127) << shift
            shift += 7
            at += 1
            if b[at - 1] < 128:
                return n

    while at < len(b):
        head = take()
        if head & 7 == 0:
            fields[head >> 3] = take()
        else:
            size = take() if head & 7 == 2 else 8
            fields[head >> 3], at = b[at : at + size], at + size
    return fields


def get(k):
    return blob(4, k)


def put(k, v):
    return blob(6, blob(1, k) + blob(2, v))


def delete(k):
    return blob(7, k)


def clear(a, b):
    return blob(8, blob(1, a) + opt(2, b))


def scan(a, b, rev=False, rows=0, size=0):
    return blob(5, blob(1, a) + opt(2, b) + num(3, rev) + num(4, rows) + num(5, size))


def failure(reply):
    if 12 in reply:
        f = parse(reply[12])
        return f"{KINDS[f.get(1, 0)]}: {f.get(2, b'').decode()}"


def is_busy(reply: dict[int, Any]) -> bool:
    return (failure(reply) or "").startswith("BUSY")


def page(reply):
    p, rows, at = parse(reply[9]), [], 0
    b = p.get(1, b"")
    while at < len(b):
        k, v = struct.unpack_from("<HI", b, at)
        rows.append((b[at + 6 : at + 6 + k], b[at + 6 + k : at + 6 + k + v]))
        at += 6 + k + v
    return rows, p.get(2)


class Conn:
    def __init__(self, port, source=None):
        """Without TLS, a node tells parties apart by their `source` addresses."""
        self.s = socket.create_connection(("127.0.0.1", port), timeout=PATIENCE_SECONDS, source_address=source and (source, 0))
        self.s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.f = self.s.makefile("rb")
        self.frame(num(1, 1))
        self.read()

    def frame(self, *ms):
        self.s.sendall(b"".join(struct.pack(">I", len(m)) + m for m in ms))

    def read(self):
        return parse(self.f.read(struct.unpack(">I", self.f.read(4))[0]))

    def many(self, ops):
        self.frame(*[num(1, i + 1) + op for i, op in enumerate(ops)])
        return sorted((self.read() for _ in ops), key=lambda r: r[1])

    def one(self, op):
        return self.many([op])[0]

    def ask(self, op: bytes) -> dict[int, Any]:
        """Repeats `op` while it is told BUSY, as every client does. That answer says only that a wait has grown long."""
        return eventually(lambda: self.one(op), lambda reply: not is_busy(reply))

    def insist(self, op):
        """A caller that floods a node may rightly be refused for a while."""
        return eventually(lambda: self.one(op), lambda reply: not failure(reply))


class PatientCluster(LocalCluster):
    """A cluster whose start and whose commands are part of a case's set-up."""

    def up(self, *flags: object) -> None:
        try:
            super().up(*flags)
        except RuntimeError as error:
            fail(f"the cluster was not founded: {error}")

    def run(self, *words: object, nodes: Iterable[int] | None = None, allowed: Container[int] | None = None) -> str:
        if allowed is not None:
            return super().run(*words, nodes=nodes, allowed=allowed)
        return commands.run(self.command(*words, nodes=nodes), check=True).stdout


class Cluster(PatientCluster):
    def __init__(self, port, nodes, *flags, secure=False):
        super().__init__(BIN, nodes, port, secure=secure)
        self.ports = list(range(port, port + nodes))
        self.up(*flags)
        if secure:
            # Commands, proxies and the callers of certclient.py all take the id from here.
            os.environ["RIGHTLINK_CLUSTER_ID"] = self.id

    def env(self) -> dict[str, str]:
        return dict(os.environ, RIGHTLINK_CLUSTER=",".join(self.addresses))

    def cli(self, *args, **kw):
        return commands.run([BIN, *map(str, args)], env=self.env(), **kw)

    def spawn(self, *args):
        return subprocess.Popen(
            [BIN, *map(str, args)], env=self.env(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def restart(self):
        return self.cli("local", "up", "--dir", self.dir)

    def counters(self):
        sums = {}
        for p in self.ports:
            try:
                text = urllib.request.urlopen(f"http://127.0.0.1:{p}/metrics", timeout=5).read().decode()
            except OSError:
                continue
            for name, _, n in (l.partition("_total ") for l in text.splitlines() if "_total " in l and l[0] != "#"):
                sums[name[10:]] = sums.get(name[10:], 0) + int(n)
        return sums
