"""A scanner invents sessions until it is refused. A new client of a depot that is not its own must be served.

  depots    It may write to a thousand depots, and takes the modest allowance of each.
  text      Its depot is above 65,535, and it writes keys that are not scans. All of those share one allowance.

In the control it sends as many deletes under one session.
"""

# passes: depots
# passes: text
# passes: depots control

import struct
import sys

from certclient import Secure, issue, key, locate, write_id
from rawclient import Cluster, blob, delete, failure, put
from verdict import fail, give_up, judge

PORT, IS_CONTROL, BATCH = 14270, "control" in sys.argv, 2000
if "depots" in sys.argv:
    depots, keys, deletes = "1-1000", [key(depot) for depot in range(1, 1001)], 640_000
    other, others_key = 2000, key(2000)
else:
    depots, keys, deletes = "70000", [struct.pack(">I", 70000) + b"text"], 280_000
    other, others_key = 70001, struct.pack(">I", 70001) + b"text"

with Cluster(PORT, 1, secure=True) as cluster:
    flooder = Secure(PORT, issue(cluster, "gate-4", f"scanner:{depots}"))
    victim = Secure(PORT, issue(cluster, "gate-9", f"scanner:{other}"))

    def new_client_puts(session):
        stamp = victim.one(locate(others_key))[2]
        return failure(victim.one(blob(3, write_id(session, 1, stamp)) + put(others_key, b"v")))

    if refusal := new_client_puts(1):
        fail(f"a put failed before the flood: {refusal}")
    for first in range(1, deletes, BATCH):
        stamp = flooder.insist(locate(keys[0]))[2]
        ids = [(7, n, stamp, first) if IS_CONTROL else (n, 1, stamp) for n in range(first, first + BATCH)]
        flooder.many([blob(3, write_id(*id)) + delete(keys[n % len(keys)]) for n, id in enumerate(ids)])
    refusal = new_client_puts(2)
if refusal and "sessions" not in refusal:
    give_up(f"the put failed for another reason: {refusal}")
judge(bool(refusal), f"a new client of depot {other} was refused: {refusal}", "the other depot's new client was served")
