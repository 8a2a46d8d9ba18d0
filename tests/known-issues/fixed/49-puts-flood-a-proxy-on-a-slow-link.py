"""A scanner floods a proxy with large puts, and the proxy's link to the machine carries 10 MB a second.

Another depot's client of that proxy has one lookup at a time under way, and those must be served.
The script needs `tc`, and a kernel that can shape traffic.
"""

# passes

import shutil
import subprocess

from certclient import Secure, issue, key, start_proxy
from floods import first_refusal, flood
from rawclient import Cluster, failure, get, put
from verdict import fail, give_up, judge

PORT, PROXY_PORT, CONNECTIONS, IN_FLIGHT = 14270, 14269, 16, 32
SLOW_LINK = [
    "qdisc add dev lo root handle 1: htb",
    "class add dev lo parent 1: classid 1:1 htb rate 80mbit quantum 65536",
    f"filter add dev lo parent 1: protocol ip u32 match ip dport {PORT} 0xffff flowid 1:1",
]

with Cluster(PORT, 1, secure=True) as cluster:
    proxy = start_proxy(cluster, PROXY_PORT, issue(cluster, "proxy-1", "proxy"))
    try:
        if not shutil.which("tc") or any(subprocess.call(["tc", *line.split()]) for line in SLOW_LINK):
            give_up("the link could not be slowed down")
        flooders = issue(cluster, "gate-4", "scanner:4")
        victim = Secure(PROXY_PORT, issue(cluster, "gate-9", "scanner:9"))
        if refusal := failure(victim.one(get(key(9)))):
            fail(f"a lookup failed before the flood: {refusal}")
        for connection in [Secure(PROXY_PORT, flooders) for _ in range(CONNECTIONS)]:
            flood(connection, put(key(4), bytes(65536)), IN_FLIGHT)
        refusal = first_refusal(victim, get(key(9)), seconds=10)
    finally:
        proxy.kill()
        proxy.wait()
if refusal and not refusal.startswith(("OVERLOADED", "BUSY")):
    give_up(f"the lookup failed for another reason: {refusal}")
judge(bool(refusal), f"a lookup of depot 9 was refused: {refusal}", "every lookup of the other depot was served")
