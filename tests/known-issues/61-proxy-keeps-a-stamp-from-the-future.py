"""After the cluster's clock has gone back, a proxy lets no write through to a healthy range, not even a new client's.

The clock stands still on machines that are down. Three machines are down for 95 s. Then the other three fail, and
the first three return, with a sound group and a clock that is behind. The proxy, like any Rust client, keeps the
greatest stamp that it ever heard and hands it to its clients. Leaders turn such writes away for as long as the
machines were down, less a minute. A put that goes directly succeeds.

In the control, the proxy is restarted, and nothing else differs.
"""

# fails always
# passes: control

import json
import struct
import subprocess
import sys
import urllib.request
from time import sleep

from rawclient import BIN, Cluster, Conn, blob, failure, put, varint
from verdict import give_up, judge

PORT, IS_CONTROL = 17810, sys.argv[1:] == ["control"]


def key(depot, time):
    return struct.pack(">IQ", depot, time) + b"P"


def part_depots(cluster):
    """Leaves depot 1 on the first three machines, and puts depot 200 on the other three."""
    cluster.cli("hold", "balance", "1h")
    conn, start = Conn(cluster.ports[0]), key(100, 30)
    for record in [key(depot, time) for depot in (99, 100) for time in range(64)]:
        any(not failure(conn.one(put(record, b"v"))) or sleep(0.1) for _ in range(50))
    groups = json.loads(cluster.cli("status", "--json").stdout)["group_details"]
    to = next(group["group"] for group in groups if f"127.0.0.1:{cluster.ports[3]}" in group["replicas"])
    replicas = lambda depot: set(json.loads(cluster.cli("locate", f"{depot}/5/P", "--json").stdout)["replicas"])
    for _ in range(50):
        conn.one(blob(10, bytes([12, 0, len(start)]) + start + varint(100) + varint(to)))  # The request to move leaves.
        sleep(0.3)
        if not replicas(1) & replicas(200):
            return cluster.cli("hold", "moves", "1h")
    give_up("the depots could not be parted")


def start_proxy(cluster, port):
    proxy = cluster.spawn("proxy", "--listen", f"127.0.0.1:{port}")
    for _ in range(100):
        try:
            return urllib.request.urlopen(f"http://127.0.0.1:{port}/readyz") and proxy
        except OSError:
            sleep(0.1)
    give_up("the proxy did not start")


with Cluster(PORT, 6, "--cache-mb", 32, "--leaf-records", 16) as cluster:
    part_depots(cluster)
    running = [start_proxy(cluster, PORT - 1)]
    try:
        write = lambda depot, port: cluster.cli("put", f"{depot}/5/P", "x", "--cluster", f"127.0.0.1:{port}")
        for i in 3, 4, 5:
            cluster.kill(i)
        sleep(95)
        before = write(1, PORT - 1)
        for i in 0, 1, 2:
            cluster.kill(i)
        for i in 3, 4, 5:
            flags = ["--dir", f"{cluster.dir}/c/node-{i}", "--listen", f"127.0.0.1:{PORT + i}", "--cache-mb", "32"]
            running.append(subprocess.Popen([BIN, "node", *flags], stderr=subprocess.DEVNULL))
        sleep(4)
        if IS_CONTROL:
            running[0].kill(), running[0].wait()
            running[0] = start_proxy(cluster, PORT - 1)
        direct, proxied = [write(200, PORT + 3) for _ in range(3)], [write(200, PORT - 1) for _ in range(3)]
        read = cluster.cli("get", "200/5/P", "--cluster", f"127.0.0.1:{PORT - 1}")
    finally:
        for process in running:
            process.kill(), process.wait()
if before.returncode or read.returncode or any(result.returncode for result in direct):
    give_up(f"the range was not healthy: {before.stderr} {read.stderr} {direct[0].stderr}")
failed = [result for result in proxied if result.returncode]
for result in failed:
    print(f"exit code {result.returncode}: {result.stderr.splitlines()[0]}")
judge(bool(failed), f"to a healthy range, 3 of 3 direct puts succeeded, and {3 - len(failed)} of 3 through the proxy")
