"""What the scripts about floods through a proxy share."""

import struct
import threading
import time

from rawclient import failure, num


def flood(connection, op, in_flight):
    """Keeps so many copies of `op` under way, until the connection ends."""

    def run():
        try:
            connection.frame(*[num(1, 1) + op] * in_flight)
            while len(head := connection.f.read(4)) == 4:
                connection.f.read(struct.unpack(">I", head)[0])
                connection.frame(num(1, 1) + op)
        except OSError:
            pass

    threading.Thread(target=run, daemon=True).start()


def first_refusal(connection, op, seconds):
    """Sends `op` again and again, one at a time. Returns its first failure, or None if it had none for so long."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if refusal := failure(connection.one(op)):
            return refusal
        time.sleep(0.02)
    return None
