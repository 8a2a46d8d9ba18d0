"""Roles with rights to a part of a table make every kind of request with bounds drawn at random, at machines and at a proxy."""

import collections
import json
import random
import re
import socket
import ssl
import struct
import subprocess
from collections.abc import Iterator

from rig import PROXY, Rig, now

from .steps import story
from .tenants import Records, as_lines, create, parse

SECRET_KEY, SECRET_VALUE = b"HIDDENKEY", b"HIDDENVALUE"
RESERVED = b"\xff" * 8
LAST_DEPOT = 2**32 - 1
TABLES = {"default": "", "loads": "--key=bytes --atomic", "wages": "--key=bytes --atomic", "temps": "--key=timed --atomic"}
DEPOTS = (16, 17, 18, LAST_DEPOT)
# Each role's tables and depots, with whether it may change the records there.
ROLES = {
    "app:loads/17/*=erase": {("loads", 17): True},
    "app:loads/17=add,temps/17=read": {("loads", 17): False, ("temps", 17): False},
    "app:default=read": {("default", depot): False for depot in DEPOTS},
    "app:loads=write,temps/16,18=erase": {**{("loads", depot): True for depot in DEPOTS}, ("temps", 16): True, ("temps", 18): True},
    f"scanner:{LAST_DEPOT}+erase": {("default", LAST_DEPOT): True},
    "reader:17": {("default", 17): False},
}


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number: int, value: bytes | int | None) -> bytes:
    if value is None:
        return b""
    return varint(number << 3) + varint(value) if isinstance(value, int) else varint(number << 3 | 2) + varint(len(value)) + value


def fixed(number: int, value: int) -> bytes:
    return varint(number << 3 | 1) + struct.pack("<Q", value)


def fields(message: bytes) -> Iterator[tuple[int, bytes | int]]:
    def number() -> int:
        nonlocal message
        end = next(at for at, byte in enumerate(message) if byte < 128) + 1
        digits, message = message[:end], message[end:]
        return sum((byte & 127) << 7 * at for at, byte in enumerate(digits))

    while message:
        tag = number()
        if tag & 7 == 0:
            yield tag >> 3, number()
        else:
            size = {1: 8, 5: 4}.get(tag & 7) or number()
            yield tag >> 3, message[:size]
            message = message[size:]


def row(k: bytes, value: bytes | None) -> bytes:
    return struct.pack("<HI", len(k), 2**32 - 1 if value is None else len(value)) + k + (value or b"")


def start_of(table: str, depot: int) -> bytes:
    return f"{depot}/".encode() if "bytes" in TABLES[table] else struct.pack(">I", depot)


class Connection:
    def __init__(self, r: Rig, i: int, certificates: str) -> None:
        context = ssl.create_default_context(cafile=f"{certificates}/ca.pem")
        context.load_cert_chain(f"{certificates}/cert.pem", f"{certificates}/key.pem")
        context.set_alpn_protocols(["rightlink"])
        self.stream = context.wrap_socket(socket.create_connection((r.host(i), 11300), 30), server_hostname=r.host(i)).makefile("rwb")
        self.call(field(1, 1) + fixed(2, int(r.cluster_id, 16)))

    def call(self, message: bytes) -> bytes:
        self.stream.write(struct.pack(">I", len(message)) + message)
        self.stream.flush()
        return self.stream.read(int.from_bytes(self.stream.read(4), "big"))


class Requests:
    """Most of each request is within the role's rights, so that the rest is what a machine has to notice."""

    def __init__(self, own: list[tuple[str, int]], keys: dict[tuple[str, int], list[bytes]], prefixes: dict[str, bytes], snapshot: int, groups: list[int]) -> None:
        self.own, self.keys, self.prefixes, self.snapshot, self.groups = own, keys, prefixes, snapshot, groups
        self.place, self.is_native = own[0], True

    def key(self) -> bytes:
        table, depot = self.place if random.random() < 0.7 else random.choice(list(self.keys))
        start, k = start_of(table, depot), random.choice(self.keys[table, depot])
        after = (int.from_bytes(start, "big") + 1).to_bytes(len(start) + 1, "big")[1:]
        if random.random() < 0.06:
            return random.choice([b"", RESERVED, RESERVED + b"\x01", RESERVED + b"\x0f", RESERVED + b"\x80", b"\xff" * 12])
        prefix = self.prefixes[table] if self.is_native or table != self.place[0] else b""
        return prefix + random.choice([k, k, k, k + b"+", start, after, b""])

    def range(self) -> bytes:
        bounds = sorted([self.key(), self.key()], reverse=random.random() < 0.1)
        return field(1, bounds[0]) + field(2, bounds[1] if random.random() < 0.7 else None)

    def read(self, kind: str) -> bytes:
        if kind == "scan":
            return self.range() + field(3, random.getrandbits(1)) + field(4, random.choice([0, 0, 3]))
        if kind == "summary":
            return self.range() + random.choice([field(3, 0), field(3, 1), field(3, 2), field(4, 64)])
        steps = b"".join(field(6, field(1, k) + field(2, 0)) for k in sorted(self.key() for _ in range(random.choice([0, 0, 2]))))
        return self.range() + field(5, random.choice([0, 2])) + steps

    def at_snapshot(self) -> bytes:
        number, kind = random.choice([(2, ""), (3, ""), (4, "scan"), (5, "summary"), (6, "scan"), (7, "changes")])
        return fixed(1, self.snapshot) + field(number, self.read(kind) if kind else self.key())

    def sweep(self) -> bytes:
        number, kind = random.choice([(2, "scan"), (3, "summary"), (4, "changes"), (4, "changes"), (5, "")])
        watch = field(6, b"") if random.random() < 0.3 else b""
        return field(1, random.choice([None, *self.groups])) + field(number, self.read(kind) if kind else self.at_snapshot()) + watch

    def native(self) -> tuple[str, bytes]:
        def some() -> list[bytes]:
            return sorted({self.key() for _ in range(random.randint(1, 3))})

        def step(k: bytes) -> bytes:
            return random.choice([b"\0" + row(k, b"new"), b"\1" + row(k, b"new"), b"\3" + row(k, b"new"), b"\0" + row(k, None), b"\3" + row(k, None), b"\5" + row(k, None)])

        self.place, self.is_native = random.choice(self.own), True
        makers = {
            "get": lambda: field(4, self.key()), "scan": lambda: field(5, self.read("scan")), "locate": lambda: field(9, self.key()),
            "changes": lambda: field(35, self.read("changes")), "summary": lambda: field(50, self.read("summary")),
            "at_snapshot": lambda: field(61, self.at_snapshot()), "sweep": lambda: field(65, self.sweep()),
            "snapshots": lambda: field(60, self.range() + random.choice([field(3, 1), field(4, fixed(1, self.snapshot) + field(2, 3_000_000)), field(5, b"")])),
            "where": lambda: field(51, field(1, self.key()[12:])),
            "put": lambda: field(random.choice([6, 13]), field(1, self.key()) + field(2, b"new")), "delete": lambda: field(7, self.key()), "clear": lambda: field(8, self.range()),
            "write_if": lambda: field(34, field(1, self.key()) + field(2, random.choice([b"new", None])) + random.choice([b"", field(3, b""), field(5, b"")])),
            "fill": lambda: field(45, b"".join(row(k, b"new") for k in some())), "atomic": lambda: field(72, b"".join(map(step, some()))),
        }
        kind = random.choice([*makers, "at_snapshot", "sweep", "sweep", "changes"])
        table = self.place[0] if random.random() < 0.75 else random.choice([*TABLES, "system.parcels", "*"])
        scope = field(81, 1) if table == "*" else field(80, table.encode()) if table != "default" or random.random() < 0.1 else b""
        return kind, field(1, 1) + field(11, random.getrandbits(1)) + scope + makers[kind]()

    def grpc(self) -> tuple[str, list[str], bytes]:
        self.place, self.is_native = random.choice(self.own), False
        # A key of another table is one of the role's own table here, and must not then pass for a leak.
        condition, new = field(1, 1), lambda: self.key().replace(SECRET_KEY, b"other") + b"+"
        makers = {
            "Get": lambda: field(1, self.key()), "Scan": lambda: self.range() + field(3, random.getrandbits(1)), "Changes": self.range,
            "Export": lambda: field(1, self.range()) + field(2, random.getrandbits(1)), "Count": lambda: field(1, self.range()),
            "OpenSnapshot": lambda: field(1, self.range()) + field(2, 1),
            "PutIf": lambda: field(1, new()) + field(2, b"new") + field(4, condition),
            "Atomic": lambda: b"".join(field(1, field(1, new()) + field(2, b"new") + field(5, condition)) for _ in range(2)),
            "Batch": lambda: b"".join(field(1, field(1, field(1, self.key()))) for _ in range(3)),
        }
        kind, table = random.choice(list(makers)), self.place[0] if random.random() < 0.75 else random.choice(list(TABLES))
        headers = [f"rightlink-table: {table}"] + [f"rightlink-snapshot: {self.snapshot:016x}"] * (random.random() < 0.3)
        return kind, headers, makers[kind]()


def call_grpc(r: Rig, i: int, certificates: str, method: str, headers: list[str], message: bytes) -> bytes:
    tls = ["--cacert", f"{certificates}/ca.pem", "--cert", f"{certificates}/cert.pem", "--key", f"{certificates}/key.pem"]
    headers = [*headers, "content-type: application/grpc", "te: trailers", f"rightlink-cluster-id: {r.cluster_id}"]
    words = ["curl", "-si", "--noproxy", "*", "--http2", "-m20", *tls, *(f"-H{header}" for header in headers), "--data-binary", "@-"]
    body = struct.pack(">BI", 0, len(message)) + message
    return subprocess.run([*words, f"https://{r.addr(i)}/rightlink.store.v1.Store/{method}"], input=body, capture_output=True).stdout


def leaks(request: bytes, response: bytes, secret: bytes) -> bool:
    """A key may be repeated to whoever has sent it."""
    return SECRET_VALUE in response or any(name not in request for name in re.findall(secret + rb"\d{0,3}", response))


def may_change(role: str, table: str, k: str, is_new: bool) -> bool:
    own = [depot for (name, depot), writes in ROLES[role].items() if name == table and (writes or is_new and f"{table}/{depot}=add" in role)]
    return f"{table}=write" in role or any(k.startswith(start_of(table, depot).hex()) for depot in own)


@story(120, secure=True)
def table_rights(r: Rig) -> None:
    def stored() -> dict[str, Records]:
        return {table: parse(r.run("scan", "--hex", "--json", f"--table={table}", quiet=True).stdout) for table in TABLES}

    r.found(range(4), leaf=8)
    r.start_proxy(PROXY, role="proxy+erase")
    r.run("set", "parcel-index", "on")
    for number, (role, own) in enumerate(ROLES.items()):
        for table in list(TABLES)[1:]:
            r.run("table", "drop", table, "--yes", quiet=True)
            create(r, table, TABLES[table])
        r.run("delete", "--from=0", "--yes")
        # An earlier role's keys stay as bounds between leaves, which may now be this role's.
        keys, secret = {}, SECRET_KEY + b"%d-" % number
        for table in TABLES:
            for depot in DEPOTS:
                name, value = (b"own", b"own") if (table, depot) in own else (secret, SECRET_VALUE)
                start = start_of(table, depot) + struct.pack(">Q", now()) * ("bytes" not in TABLES[table])
                keys[table, depot] = [start + name + b"%03d" % n for n in range(30)]
                lines = as_lines({k.hex(): value.hex() for k in keys[table, depot]})
                r.need(r.run("import", f"--table={table}", input=lines, quiet=True).returncode == 0, "the import failed")
        snapshot = int(r.run("snapshot").stdout, 16)
        for (table, _), some in keys.items():  # The feed and the snapshot then have something to say of every depot.
            r.run("delete", "--hex", f"--table={table}", random.choice(some).hex(), quiet=True)
        listed = prefixes_of(r)
        requests = Requests(list(own), keys, listed, snapshot, [group["group"] for group in r.status()["group_details"]])
        before, certificates = stored(), r.issue(f"role-{number}", role)
        connections, served, leaked = [Connection(r, i, certificates) for i in (0, 1, PROXY)], collections.Counter(), []
        for _ in range(3000):
            kind, request = requests.native()
            response = random.choice(connections).call(request)
            r.need(response, f"no answer to {kind} {request.hex()}")
            served[kind] += 12 not in dict(fields(response))
            leaked += [(kind, request, response[:300])] * leaks(request, response, secret)
        for _ in range(100):
            kind, headers, request = requests.grpc()
            response = call_grpc(r, random.choice([0, PROXY]), certificates, kind, headers, request)
            served[kind] += b"grpc-status: 0" in response
            leaked += [(kind, headers, request, response[-300:])] * leaks(request, response, secret)
        r.say(role, "was served", dict(served))
        r.counted["as/role ok"] += sum(served.values())
        kinds = ["get", "scan", "changes", "at_snapshot", "sweep", "Batch"] + ["put", "delete", "write_if"] * any(own.values())
        r.need(all(served[kind] for kind in kinds), f"{role} was served too little: {served}")
        r.expect("D139 D81", not leaked, f"{role} learns no record and no key of others", (len(leaked), leaked[:1]))
        after = stored()
        for table in TABLES:
            changed = [k for k in before[table].keys() | after[table].keys() if before[table].get(k) != after[table].get(k)]
            wrong = [k for k in changed if not may_change(role, table, k, k not in before[table])]
            r.expect("D139 D81", not wrong, f"{role} changes only what it may", (table, wrong[:3]))
    admin, hidden = Connection(r, 0, r.issue("spy", "admin")), field(1, 1) + field(81, 1) + field(5, field(1, listed["wages"]))
    r.need(leaks(hidden, admin.call(hidden), secret), "the judge misses a leak")


def prefixes_of(r: Rig) -> dict[str, bytes]:
    listed = map(json.loads, r.run("table", "list", "--json").stdout.splitlines())
    return {table["name"]: bytes.fromhex(table.get("prefix_hex") or "") for table in listed}
