"""When one group loses its majority, a gRPC caller's requests for healthy ranges are refused too, for as long as its
deadline.

Two machines of one group lose power (they are frozen here) just as a program uploads three batches of 1,000 scans to
a depot of that group. Those puts are in doubt, so they are retried until their deadline, and all that time they hold
the 2,048 places that a caller has. The same caller's lookups and puts for a depot whose three machines are all well
are then refused as "overloaded", by an idle cluster. In the control the same two machines are frozen, but the upload
is of one batch.
"""

# fails sometimes
# passes: control

import collections
import http.client
import json
import signal
import struct
import sys
import threading
import time

from rawclient import Cluster, blob
from verdict import give_up, judge

PORT, BATCHES = 13860, 1 if "control" in sys.argv else 3
key = lambda depot, n: struct.pack(">IQ", depot, 2**62 + n) + b"1Z9"


def call(port, method, message, seconds):
    """Returns what went wrong, or None."""
    conn = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    headers = {"Content-Type": "application/grpc", "grpc-timeout": f"{seconds}S"}
    conn.request("POST", "/rightlink.store.v1.Store/" + method, struct.pack(">BI", 0, len(message)) + message, headers)
    response = conn.getresponse()
    return None if response.read() else (response.getheader("grpc-message") or "no answer").replace("%20", " ")


with Cluster(PORT, 9, "--leaf-records", 32, "--cache-mb", 8) as cluster:
    cluster.cli("bench", "--seed", 1, "--preload", 300_000, "--duration", "0s", "--timeout", "30s")
    cluster.cli("hold", "moves", "1h")
    time.sleep(2)
    homes = {}
    for depot in range(1, 200, 6):
        found = json.loads(cluster.cli("locate", "--json", "--hex", key(depot, 0).hex()).stdout)
        homes[depot] = [int(address.split(":")[1]) for address in [found["leader"], *found["replicas"]]]
    pairs = [(a, b) for a in homes for b in homes if not set(homes[a]) & set(homes[b])]
    if not pairs:
        give_up("the depots did not spread over different machines")
    doomed, healthy = pairs[0]
    frozen, door = list(dict.fromkeys(homes[doomed]))[:2], homes[healthy][0]
    batch = lambda first: b"".join(
        blob(1, blob(2, blob(1, key(doomed, first + n)) + blob(2, b"belt 4"))) for n in range(1000)
    )
    if any(
        call(door, "Batch", batch(0), 20) or call(door, "Put", blob(1, key(healthy, 0)) + blob(2, b"v"), 20)
        for _ in range(3)
    ):
        give_up("the cluster did not serve before the fault")

    for port in frozen:
        cluster.kill(port - PORT, signal.SIGSTOP)
    uploads = [threading.Thread(target=call, args=(door, "Batch", batch(1000 * (n + 1)), 30)) for n in range(BATCHES)]
    [upload.start() for upload in uploads]
    began, answers, last_failure = time.time(), collections.Counter(), 0
    time.sleep(2)
    while time.time() - began < 32:
        is_put = sum(answers.values()) % 2
        failure = call(
            door, "Put" if is_put else "Get", blob(1, key(healthy, 0)) + (blob(2, b"v") if is_put else b""), 2
        )
        answers[failure] += 1
        last_failure = time.time() - began if failure else last_failure
        time.sleep(0.2)
    [upload.join() for upload in uploads]
    for port in frozen:
        cluster.kill(port - PORT)

served = answers.pop(None, 0)
judge(
    sum(answers.values()) > 2,
    f"depot {doomed}'s group lost its majority. For depot {healthy}, whose machines were all well, {served} requests were served and "
    f"{sum(answers.values())} failed"
    + (f", until {last_failure:.0f} s after the fault: {answers.most_common(1)[0][0]}" if answers else ""),
)
