"""A sound cluster is known by a name, and something is wrong with that name or with a route. It must still serve.

  silent-ipv6, silent-ipv4   The name has an address of each kind, and the packets to one are dropped.
  slow                       Each lookup takes three seconds.
  gone                       The name stops resolving. Callers use an IP address.
  no-hairpin                 The name leads to an address that its own computer cannot reach. Callers use another.
"""

# passes: silent-ipv6
# passes: silent-ipv4
# passes: slow
# passes: gone
# passes: no-hairpin

import http.client
import os
import struct
import subprocess
import sys
from pathlib import Path

from computers import Site
from rawclient import BIN, blob
from verdict import judge

CASE, NODE, PROXY = sys.argv[1], 12400, 12410
IP = "[::1]" if CASE == "silent-ipv4" else "127.0.0.1"
DROPPED = {"silent-ipv6": "ip6 daddr ::1", "silent-ipv4": "ip daddr 127.0.0.1"}.get(CASE, "ip daddr 127.0.0.53")


def ask(port, path, body=None):
    """Returns the body of a successful answer."""
    connection = http.client.HTTPConnection(f"{IP}:{port}", timeout=20)
    try:
        connection.request("POST" if body else "GET", path, body, {"Content-Type": "application/grpc"} if body else {})
        response = connection.getresponse()
        return response.read() if response.status == 200 else b""
    except OSError:
        return b""


def succeeds(port, *words):
    return subprocess.run([BIN, *words, f"--cluster=machine.test:{port}", "--timeout=20s"]).returncode == 0


with Site("abc", watermarks=True) as site:

    def write(name, text):
        Path(site.dir, name).write_text(text)

    write("hosts", "127.0.0.1 machine.test\n" + "::1 machine.test\n" * CASE.startswith("silent"))
    write("nsswitch.conf", "hosts: files\n")
    write("resolv.conf", "nameserver 127.0.0.53\noptions attempts:1 timeout:3\n")
    # Only this case sees the mounts and the filter.
    for name in ("hosts", "nsswitch.conf", "resolv.conf"):
        subprocess.run(["mount", "--bind", Path(site.dir, name), f"/etc/{name}"], check=True)
    rules = f"table inet site {{ chain in {{ type filter hook input priority 0; {DROPPED} drop; }}; }}"
    subprocess.run(["nft", rules], check=True)

    site.address = {machine: f"machine.test:{NODE + place}" for place, machine in enumerate("abc")}
    site.all = ",".join(site.address.values())
    for place, machine in enumerate("abc"):
        site.start(machine, listen=f"{IP}:{NODE + place}")
    site.until(lambda: all("waiting to join" in site.log(machine) for machine in "abc"), "a node did not start")
    if (init := site.cli("init", "--timeout=20s")).returncode:
        judge(True, f"`init` failed: {init.stderr}")
    site.put("key", "saved")
    site.until_well()

    if CASE == "slow":
        write("nsswitch.conf", "hosts: dns files\n")
    where = [f"--listen={IP}:{PROXY}", f"--advertise=machine.test:{PROXY}", f"--cluster={site.all}"]
    site.running["proxy"] = subprocess.Popen([BIN, "proxy", *where], env=os.environ | {"RIGHTLINK_LOG": "off"})
    if CASE in ("gone", "no-hairpin"):
        site.until(lambda: succeeds(PROXY, "get", "key"), "the proxy did not serve")
        write("hosts", "" if CASE == "gone" else "127.0.0.53 machine.test\n")
        get = b"\0" + struct.pack(">I", 5) + blob(1, b"key")
        paths = ("/livez", "/readyz", "/metrics")
        failed = [f"{path} at {port}" for port in (NODE, PROXY) for path in paths if not ask(port, path)]
        path = "/rightlink.store.v1.Store/Get"
        failed += [f"gRPC at {port}" for port in (NODE, NODE + 1, PROXY) if b"saved" not in ask(port, path, get)]
    else:
        bench = ("bench", "--rate=20", "--clients=2", "--duration=1s")
        runs = [(NODE, "get", "key"), (PROXY, "get", "key"), (NODE, *bench)]
        failed = [f"{run[1]} at {run[0]}" for run in runs if not succeeds(*run)]
    judge(failed, f"these failed: {failed}", "everything was served")
