"""Several scanners invent sessions through one proxy. A new client of another depot must be served there.

All write text keys in depots above 65,535, which share one allowance.

  many    Forty certificates each begin sessions until they are refused.
  long    Three certificates each make one session long, before the allowance is full, and go on writing under it.
  plain   There is no TLS, and one caller names another caller in each request, as only a proxy should.
  busy    One certificate floods, and the other depot's certificate has 200 new clients.

In the control the other depot's client goes straight to the machine.
"""

# passes: many
# passes: long
# passes: plain
# passes: busy
# passes: many control
# passes: busy control

import struct
import sys
import time

from certclient import Secure, issue, locate, start_proxy, write_id
from rawclient import Cluster, Conn, blob, delete, failure, num, put
from verdict import fail, give_up, judge

PORT, PROXY_PORT, BATCH, IS_PLAIN = 14270, 14269, 2000, "plain" in sys.argv
FLOODED_KEY, OTHERS_KEY = (struct.pack(">I", depot) + b"text" for depot in (70000, 70001))
# A group remembers a session's unsettled numbers in blocks of so many.
BLOCK = 64


def deletes(connection, ids, posing=False):
    """Sends a delete under each pair of a session and a number. Returns whether all were refused for their sessions."""
    stamp = connection.insist(locate(FLOODED_KEY))[2]
    ops = [blob(3, write_id(*id, stamp)) + delete(FLOODED_KEY) for id in ids]
    answers = connection.many([num(14, 1 + n) + op for n, op in enumerate(ops)] if posing else ops)
    return all("sessions" in (failure(answer) or "") for answer in answers)


def flood(connection, first, batch, posing=False):
    for at in range(first, first + 640_000, batch):
        if deletes(connection, [(session, 1) for session in range(at, at + batch)], posing):
            return
    give_up("a flood was never refused")


with Cluster(PORT, 1, secure=not IS_PLAIN) as cluster:

    def connect(port, name, depot):
        if IS_PLAIN:
            return Conn(port, source=f"127.0.0.{depot - 69990}")
        return Secure(port, issue(cluster, name, f"scanner:{depot}"))

    proxy = start_proxy(cluster, PROXY_PORT, None if IS_PLAIN else issue(cluster, "proxy-1", "proxy"))
    try:
        victim = connect(PORT if "control" in sys.argv else PROXY_PORT, "victim", 70001)
        count = 40 if "many" in sys.argv else 3 if "long" in sys.argv else 1
        flooders = [connect(PROXY_PORT, f"gate-{n}", 70000) for n in range(count)]

        def new_client_puts(n):
            # Without TLS all callers' sessions are drawn from the same numbers.
            session, stamp = 9_000_000 + n, victim.one(locate(OTHERS_KEY))[2]
            return failure(victim.one(blob(3, write_id(session, 1, stamp)) + put(OTHERS_KEY, b"v")))

        if refusal := new_client_puts(1):
            fail(f"a put failed before the flood: {refusal}")
        if "long" in sys.argv:
            for flooder in flooders:
                deletes(flooder, [(1, BLOCK * block) for block in range(1000)])
        flood(connect(PORT, "filler", 70000), 1_000_000, BATCH)
        for flooder in flooders:
            if "long" in sys.argv:
                deletes(flooder, [(1, BLOCK * 1000)])
            else:
                flood(flooder, 2, 200, posing=IS_PLAIN)
        # The leader notices only within a second that a session is long.
        clients, pause = (200, 0) if "busy" in sys.argv else (20, 0.5)
        for n in range(2, 2 + clients):
            if refusal := new_client_puts(n):
                break
            time.sleep(pause)
    finally:
        proxy.kill()
        proxy.wait()
if refusal and "sessions" not in refusal:
    give_up(f"the put failed for another reason: {refusal}")
judge(bool(refusal), f"a new client of depot 70001 was refused: {refusal}", "the other depot's new client was served")
