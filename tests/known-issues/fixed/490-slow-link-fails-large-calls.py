"""Over a link of 256 kbit/s, `import` must succeed, and so must Python's `put_many`, `get_many`, and `where` through a proxy.

So must its put of the largest value. The controls have a link of 100 Mbit/s.
"""

# passes: put_many
# passes: get_many
# passes: where
# passes: import
# passes: largest
# passes: put_many control
# passes: where control
# passes: largest control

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
    if {"where", "get_many"} & set(sys.argv):
        Client(site.address(0), timeout=60).put_many(records)
    if "where" in sys.argv:
        site.ask("set", "parcel-index", "on")
        subprocess.Popen([BIN, "proxy", "--listen", PROXY, "--cluster", site.address(0)], stderr=subprocess.DEVNULL)
        site.until(lambda: site.cli("where", "P", "--cluster", PROXY).returncode == 0, "the proxy does not serve")
    for command in "ip link set lo mtu 1500 gso_max_segs 1", f"tc qdisc add dev lo root tbf rate {RATE} burst 6k latency 200ms":
        subprocess.run(command.split(), check=True)
    failure = None
    try:
        if "where" in sys.argv:
            assert dict(Client(PROXY).where("P").scans) == records
        elif "get_many" in sys.argv:
            assert Client(site.address(0)).get_many(records) == list(records.values())
        elif "largest" in sys.argv:
            Client(site.address(0)).put(b"key", bytes(64 << 10))
        elif "import" in sys.argv:
            done = site.cli("import", input="".join(f"17,{1_800_000_000_000_000 + time},P,{'v' * 100}\n" for time in range(20_000)))
            failure = done.stderr if done.returncode else None
        else:
            Client(site.address(0)).put_many(records)
    except Error as error:
        failure = error
    judge(failure is not None, f"the call ended with {failure!r:.200}")
