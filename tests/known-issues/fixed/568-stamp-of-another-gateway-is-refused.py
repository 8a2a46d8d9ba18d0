"""A balancer sends a gRPC caller's GetStamp to one machine or proxy, and its put to another. No put may be refused as too late.

Each call has a connection of its own, and so may also meet another of its gateway's threads. Each shard has a clock of its own.
"""

# passes

import http.client
import itertools
import struct
import subprocess

from partitions import Site
from rawclient import BIN, blob, num, parse
from verdict import fail, judge

PORT, NODES, PROXY_PORTS, AHEAD_MS, TOO_LATE = 13600, 12, [13620, 13621], 300_000, "4"


def call(port, method, message):
    """Returns the answer, or else the status."""
    conn = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    body = struct.pack(">BI", 0, len(message)) + message
    conn.request("POST", "/rightlink.store.v1.Store/" + method, body, {"Content-Type": "application/grpc"})
    response = conn.getresponse()
    answer = response.read()
    conn.close()
    return parse(answer[5:]) if answer else response.headers["grpc-status"]


def key(number):
    return struct.pack(">IQ", number % 9 + 1, number * 37 % 5000) + b"p"


with Site(PORT) as site:
    site.found(NODES, "--leaf-records", "32", flags=["--shards", "2", "--cache-mb", "1024"])
    site.fill(5000)
    site.until_well()
    words = [BIN, "proxy", "--cluster", site.addresses(range(NODES)), "--listen"]
    proxies = [subprocess.Popen([*words, f"127.0.0.1:{port}"], stderr=subprocess.DEVNULL) for port in PROXY_PORTS]
    for port in PROXY_PORTS:
        site.until(lambda port=port: site.cli("scan", "--limit=1", "--cluster", f"127.0.0.1:{port}").returncode == 0, "no proxy")
    ports = [*range(PORT, PORT + NODES), *PROXY_PORTS]
    stamps = [call(port, "GetStamp", blob(1, key(port))) for port in ports]
    if any(isinstance(now, str) for now in stamps):
        fail(f"GetStamp failed: {stamps}")
    pairs, answers = list(itertools.product(stamps, ports)), []
    for number, (now, port) in enumerate(pairs):
        deadline = blob(14, num(1, now[1] + AHEAD_MS) + b"\x11" + now[2])
        answers.append(call(port, "Put", blob(1, key(number)) + deadline))
    for proxy in proxies:
        proxy.kill()
if others := {answer for answer in answers if isinstance(answer, str)} - {TOO_LATE}:
    fail(f"puts failed with the statuses {others}")
judge(TOO_LATE in answers, f"{answers.count(TOO_LATE)} of {len(pairs)} puts were refused as too late")
