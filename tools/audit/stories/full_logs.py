"""On three full disks, deletes work until the logs are down to their last megabyte."""

import glob, os, socket, struct
from time import sleep, time

from .commands import field, fields
from .steps import story

MIB, BLOCK = 1 << 20, 4096
SERVED, DISK_FULL = 0, 5


class Client:
    """One connection, on which a request ends in SERVED or in the kind of its failure."""

    def __init__(self, r):
        self.stream = socket.create_connection((r.host(0), 11300), 10).makefile("rwb")
        self.exchange(b"\x08\x01\x11" + struct.pack("<Q", int(r.cluster_id, 16)))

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


@story(90, disk_mb=200)
def last_megabyte(r):
    """Nothing else writes, so whatever changes in a log is the deletes' doing."""
    r.found(range(3))
    r.fill(12000)
    client, keys = Client(r), (b"text %08d" % n + bytes(1000) for n in range(10**8))
    sleep(45)  # Two checkpoints empty the logs.
    r.fault("every disk full")
    deadline = time() + 60
    while time() < deadline:
        r.fill_disk(*r.members)
        if (put := client.ask(field(6, field(1, next(keys)) + field(2, os.urandom(4000))))) != SERVED:
            break
    r.expect("D35", put == DISK_FULL, "puts come to be refused", put)
    before, deletes, deadline = logs(r), 0, time() + 90
    while time() < deadline and (delete := client.ask(field(7, next(keys)))) == SERVED:
        if (deletes := deletes + 1) % 200 == 0:
            r.fill_disk(*r.members)
    room = sorted(unwritten(*pair) / MIB for pair in zip(before, logs(r)))
    r.say(deletes, "deletes were served, and the last ended in", delete, "with these MiB left:", room)
    r.expect("D35", delete in (SERVED, DISK_FULL) and deletes, "deletes are served, and none is left in doubt", delete)
    r.expect("D35", delete == SERVED or room[0] <= 1.25, "a delete is refused only in a log's last megabyte", room)
    r.free_disk(*r.members)
