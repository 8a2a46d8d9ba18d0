"""Callers at 32 addresses each ask every node for a large value 300 times, and are two seconds late to read the replies.
No answer may be dropped, and another caller must get the value meanwhile.

With `late`, the key's leader is paused while the first few callers begin in turn.
"""

# passes: late

import json
import os
import sys
import time

from memory import MeasuredSite
from patience import eventually
from rawclient import Conn, failure, get, num, put
from verdict import judge

CALLERS, EARLY_CALLERS, LOOKUPS = 32, 5, 300
# A node stops keeping room for a lone caller's replies after 30 ms without one.
STAGGER_SECONDS = 0.05

with MeasuredSite(cache_mb=32, library="slow-sync.c") as site:
    site.found()
    site.write(site.connect("a"), [put(b"k", os.urandom(65536))])
    named = json.loads(site.ask("locate", "k", "--json").stdout)["leader"]
    paused = [machine for machine, address in site.address.items() if address == named and "late" in sys.argv]
    ports = [int(address.partition(":")[2]) for address in site.address.values()]
    callers = [[Conn(port, source=f"127.0.0.{2 + n}") for port in ports] for n in range(CALLERS)]
    site.pause(*paused)
    for number, connections in enumerate(callers):
        for connection in connections:
            connection.frame(*[num(1, n + 1) + get(b"k") for n in range(LOOKUPS)])
        if paused and number < EARLY_CALLERS:
            time.sleep(STAGGER_SECONDS)
    site.resume(*paused)
    time.sleep(2)
    others = [site.connect(machine) for machine in site.address]
    is_served = eventually(lambda: not any(failure(other.one(get(b"k"))) for other in others), seconds=10)
    refusals = [failure(connection.read()) or "" for connections in callers for connection in connections for _ in range(LOOKUPS)]
    dropped = sum("waiting to be read" in refusal for refusal in refusals)
    judge(dropped or not is_served, f"{dropped} of {len(refusals)} answers were dropped. Another caller was served: {is_served}")
