"""Three full disks: puts are refused, reads work, and so do deletes until the logs are down to their last megabyte."""

import glob, os, signal, socket, struct, subprocess
from time import sleep, time

from steps import load

MIB, BLOCK = 1 << 20, 4096
SERVED, DISK_FULL = 0, 5


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, data):
    return varint(number << 3 | 2) + varint(len(data)) + data


def fields(data):
    """The fields of a protobuf message, by number."""
    found, rest = {}, iter(data)

    def number(byte):
        return byte if byte < 128 else byte & 127 | number(next(rest)) << 7

    for byte in rest:
        tag = number(byte)
        size = {1: 8, 5: 4}.get(tag & 7) or number(next(rest))
        found[tag >> 3] = size if tag & 7 == 0 else bytes(next(rest) for _ in range(size))
    return found


class Client:
    """One connection, on which a request ends in SERVED or in the kind of its failure."""

    def __init__(self, r):
        self.stream = socket.create_connection((r.host(0), 11300), 10).makefile("rwb")
        self.exchange(b"\x08\x01")

    def exchange(self, message):
        self.stream.write(struct.pack(">I", len(message)) + message)
        self.stream.flush()
        return fields(self.stream.read(struct.unpack(">I", self.stream.read(4))[0]))

    def ask(self, operation):
        for _ in range(100):
            reply = self.exchange(b"\x08\x01" + operation)
            if (kind := fields(reply[12]).get(1, -1) if 12 in reply else SERVED) in (SERVED, DISK_FULL):
                break
            sleep(0.05)
        return kind


def logs(r):
    return [open(glob.glob(f"n{i}/data-*/log")[0], "rb").read() for i in sorted(r.members)]


def unwritten(before, after):
    """How much of a log no delete has used. All of it counts as room, which errs on the strict side."""
    return BLOCK * sum(before[at : at + BLOCK] == after[at : at + BLOCK] for at in range(0, len(before), BLOCK))


def fill(r):
    for i in r.members:
        subprocess.run(f"cat /dev/zero >> n{i}/filler", shell=True, capture_output=True)


def full(r):
    load(r, r.members)
    client, keys = Client(r), (b"text %08d" % n + bytes(1000) for n in range(10**8))
    client.ask(field(6, field(1, b"kept") + field(2, b"x")))
    r.fault("the recorder is paused")
    r.load.send_signal(signal.SIGSTOP)
    sleep(45)  # Two checkpoints empty the logs.
    r.fault("every disk full")
    deadline = time() + 60
    while time() < deadline:
        fill(r)
        if (put := client.ask(field(6, field(1, next(keys)) + field(2, os.urandom(4000))))) != SERVED:
            break
    r.expect(put == DISK_FULL, f"puts come to be refused ({put})")
    before = logs(r)
    r.say("the logs have", [len(log) / MIB for log in before], "MiB")
    deletes, deadline = 0, time() + 90
    while time() < deadline and (delete := client.ask(field(7, next(keys)))) == SERVED:
        if (deletes := deletes + 1) % 200 == 0:
            fill(r)
    room = sorted(unwritten(*pair) / MIB for pair in zip(before, logs(r)))
    r.expect(delete in (SERVED, DISK_FULL) and deletes, f"{deletes} deletes are served, and none is left in doubt ({delete})")
    r.expect(delete == SERVED or room[0] <= 1.25, f"a delete is refused only in a log's last megabyte: {room} MiB are left")
    r.load.send_signal(signal.SIGCONT)
    sleep(8)
    r.fault("all killed and started on full disks")
    r.kill(*r.members)
    r.start(*r.members)
    sleep(8)
    r.expect(r.run("get", "kept").stdout.strip() == "x", "reads work after a restart")
    r.expect(r.run("put", "more", "x").returncode == 0 or "All is well" not in r.run("status").stdout, "status tells of refused puts")
    for i in r.members:
        os.remove(f"n{i}/filler")
    r.must_serve()
