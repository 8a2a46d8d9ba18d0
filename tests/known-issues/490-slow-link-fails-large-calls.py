"""Over a link of 256 kbit/s, Python's `put_many` fails. So does its `where` through a proxy, for a parcel with many large scans.

The controls have a link of 100 Mbit/s.
"""

# fails always: put_many
# fails sometimes: where
# passes: put_many control
# passes: where control

import subprocess
import sys

from partitions import Site
from rawclient import BIN
from verdict import judge

from rightlink import Client, Error, Key

PROXY = "127.0.0.1:13500"
RATE = "100mbit" if "control" in sys.argv else "256kbit"

with Site() as site:
    site.found(1)
    records = {Key(17, time, "P"): bytes(1000) for time in range(600)}
    if "where" in sys.argv:
        Client(site.address(0), timeout=60).put_many(records)
        site.cli("set", "parcel-index", "on")
        subprocess.Popen([BIN, "proxy", "--listen", PROXY, "--cluster", site.address(0)], stderr=subprocess.DEVNULL)
        site.until(lambda: site.cli("where", "P", "--cluster", PROXY).returncode == 0, "the proxy does not serve")
    for command in "ip link set lo mtu 1500 gso_max_segs 1", f"tc qdisc add dev lo root tbf rate {RATE} burst 6k latency 200ms":
        subprocess.run(command.split(), check=True)
    failure = None
    try:
        if "where" in sys.argv:
            Client(PROXY).where("P")
        else:
            Client(site.address(0)).put_many(records)
    except Error as error:
        failure = error
    judge(failure is not None, f"the call ended with {failure!r:.200}")
