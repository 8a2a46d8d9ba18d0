"""A scanner floods a proxy with large scans. Another depot's client of that proxy has one lookup at a time under way.

Those lookups must be served. In the control that client goes straight to the machine.
A computer that serves all of the flood's 1.6 GB within a second or two does not show the bug.
"""

# fails sometimes
# passes: control

import sys

from certclient import Secure, issue, key, start_proxy
from floods import first_refusal, flood
from rawclient import Cluster, failure, get, put, scan
from verdict import give_up, judge

PORT, PROXY_PORT, CONNECTIONS, IN_FLIGHT = 14270, 14269, 200, 32

with Cluster(PORT, 1, "--secure") as cluster:
    proxy = start_proxy(cluster, PROXY_PORT, issue(cluster, "proxy-1", "proxy"))
    try:
        flooders = issue(cluster, "gate-4", "scanner:4")
        victim = Secure(PORT if "control" in sys.argv else PROXY_PORT, issue(cluster, "gate-9", "scanner:9"))
        answers = Secure(PORT, flooders).many([put(key(4, n), bytes(1000)) for n in range(400)])
        if any(map(failure, [*answers, victim.one(get(key(9)))])):
            give_up("a request failed before the flood")
        for connection in [Secure(PROXY_PORT, flooders) for _ in range(CONNECTIONS)]:
            flood(connection, scan(key(4), key(4, 400)), IN_FLIGHT)
        refusal = first_refusal(victim, get(key(9)), seconds=10)
    finally:
        proxy.kill()
        proxy.wait()
if refusal and not refusal.startswith(("OVERLOADED", "BUSY")):
    give_up(f"the lookup failed for another reason: {refusal}")
judge(bool(refusal), f"a lookup of depot 9 was refused: {refusal}", "every lookup of the other depot was served")
