"""A scanner invents sessions through a proxy until it is refused. A new client of another depot must be served there.

Both write text keys in depots above 65,535, which share one allowance.

  posing    The scanner also names a different caller in each request, as only a proxy may.

In the control the other depot's client goes straight to the machine.
"""

# passes
# passes: posing
# passes: control

import struct
import sys

from certclient import Secure, issue, locate, start_proxy, write_id
from rawclient import Cluster, blob, delete, failure, num, put
from verdict import fail, give_up, judge

PORT, PROXY_PORT, BATCH = 14270, 14269, 2000
FLOODED_KEY, OTHERS_KEY = (struct.pack(">I", depot) + b"text" for depot in (70000, 70001))


def caller(n):
    return num(14, 1 + n) if "posing" in sys.argv else b""


with Cluster(PORT, 1, secure=True) as cluster:
    proxy = start_proxy(cluster, PROXY_PORT, issue(cluster, "proxy-1", "proxy"))
    try:
        flooder = Secure(PROXY_PORT, issue(cluster, "gate-4", "scanner:70000"))
        victim = Secure(PORT if "control" in sys.argv else PROXY_PORT, issue(cluster, "gate-9", "scanner:70001"))

        def new_client_puts(session):
            stamp = victim.one(locate(OTHERS_KEY))[2]
            return failure(victim.one(blob(3, write_id(session, 1, stamp)) + put(OTHERS_KEY, b"v")))

        if refusal := new_client_puts(1):
            fail(f"a put failed before the flood: {refusal}")
        for first in range(1, 640_000, BATCH):
            stamp = flooder.insist(locate(FLOODED_KEY))[2]
            ids = [write_id(session, 1, stamp) for session in range(first, first + BATCH)]
            answers = flooder.many([caller(n) + blob(3, id) + delete(FLOODED_KEY) for n, id in enumerate(ids)])
            if all(map(failure, answers)):
                break
        else:
            give_up("the flood was never refused")
        refusal = new_client_puts(2)
    finally:
        proxy.kill()
        proxy.wait()
if refusal and "sessions" not in refusal:
    give_up(f"the put failed for another reason: {refusal}")
judge(bool(refusal), f"a new client of depot 70001 was refused: {refusal}", "the other depot's new client was served")
