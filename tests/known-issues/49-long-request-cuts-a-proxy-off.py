"""A reader, with 16 requests at a time, cuts a proxy off from every machine, so that its scanners' requests fail.

Each request asks for the roster, and is padded to exactly the 1 MiB that a frame may have. The proxy passes it on
with a deadline added, which makes it too long. The machine closes the connection that all the proxy's clients share,
and the proxy takes the request to the next machine. The control pads it to 100 bytes less.
"""

# fails sometimes
# passes: control

import multiprocessing
import sys
import time

from certclient import Secure, issue, key, start_proxy
from rawclient import Cluster, blob, failure, get, put
from verdict import give_up, judge

PORT, SECONDS = 14250, 15
REQUEST = blob(10, bytes((1 << 20) - 6 - (100 if "control" in sys.argv else 0)))


def reader(certs):
    conn, began = Secure(PORT + 5, certs), time.time()
    while time.time() - began < SECONDS + 3:
        conn.many([REQUEST] * 16)
        time.sleep(0.05)


with Cluster(PORT, 3, "--secure", "--cache-mb", 64) as cluster:
    proxy = start_proxy(cluster, PORT + 5, issue(cluster, "proxy-17a", "proxy:17"))
    scanner = Secure(PORT + 5, issue(cluster, "gate-4", "scanner:17"))
    if failure(scanner.one(put(key(17), b"hello"))):
        give_up("the proxy does not serve")
    process = multiprocessing.Process(target=reader, args=(issue(cluster, "prometheus", "reader"),))
    process.start()
    time.sleep(1)
    began, took, failed = time.time(), [], []
    while time.time() - began < SECONDS:
        at = time.time()
        failed += filter(
            None, [failure(scanner.one(put(key(17, len(took)), b"hello") if len(took) % 2 else get(key(17))))]
        )
        took.append(time.time() - at)
        time.sleep(0.01)
    process.kill(), proxy.kill()
    slow = sum(t for t in took if t > 0.1)
    judge(
        slow > SECONDS / 4 or len(failed) > len(took) / 20,
        f"the scanner had {len(took) - len(failed)} requests served and {len(failed)} failed in {SECONDS} s. The slowest took {max(took):.2f} s,"
        f" and it spent {slow:.0f} s waiting for those that took over 0.1 s"
        f" {sorted(set(failed))}",
    )
