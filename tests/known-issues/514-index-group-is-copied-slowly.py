"""The leader of a group of the parcel index is drained after a burst of inserts. Its 50 MiB or so must move within 15 s.

That is under a tenth of the least rate that the throttle allows. It has no control, since a starved computer would fail that too.
"""

# fails sometimes

import json
import time

from rawclient import Cluster
from verdict import judge

BURST = "--rate 60000 --connections 4 --clients 2000 --duration 12s --value-bytes 16 --mix 100/0/0".split()

with Cluster(14700, 6, "--cache-mb", 64, "--leaf-records", 32) as cluster:
    cluster.cli("set", "parcel-index", "on", check=True)
    cluster.cli("bench", *BURST)
    place = cluster.cli("locate", "--json", "--hex", "ff" * 8 + "57", "--timeout", "30s", check=True)
    leaver = json.loads(place.stdout)["leader"] or cluster.addresses[0]
    began = time.monotonic()
    print(cluster.cli("drain", leaver, check=True).stderr)
    seconds = time.monotonic() - began
judge(seconds > 15, f"the drain took {seconds:.0f} s")
