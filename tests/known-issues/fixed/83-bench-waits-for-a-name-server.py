"""A machine that is known by name restarts at the same address while `bench` runs, and the name server has stopped
answering. `bench` must not stand still for its lookup, and then blame the cluster.
"""

# passes

import socket
import subprocess
import time
from pathlib import Path

from computers import Site
from rawclient import BIN
from verdict import fail, judge

PORT, KEY = 12400, "9999/1798761600000000/p"
with Site("a", watermarks=True) as site, socket.socket(type=socket.SOCK_DGRAM) as name_server:
    name_server.bind(("127.0.0.1", 53))
    # Only this case sees the mounts.
    hosts, resolver = Path(site.dir, "hosts"), Path(site.dir, "resolv.conf")
    hosts.write_text("127.0.0.1 machine.test\n")
    resolver.write_text("nameserver 127.0.0.1\noptions timeout:30 attempts:1\n")
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
    subprocess.run(["mount", "--bind", resolver, "/etc/resolv.conf"], check=True)
    name, address = f"machine.test:{PORT}", site.all
    site.address["a"] = name
    site.start("a", join=name, listen=address)
    site.until(lambda: subprocess.run([BIN, "init", "--cluster", name]).returncode == 0, "the cluster was not founded")
    site.put(KEY, "saved")
    load = ["--rate", "50", "--clients", "8", "--duration", "10s", "--timeout", "10s"]
    bench = subprocess.Popen([BIN, "bench", "--cluster", name, *load])
    site.until(lambda: site.cli("scan", "--to", "201", "--limit", "1").stdout.strip(), "bench wrote nothing")
    time.sleep(2)  # A name is looked up at most once a second.
    hosts.write_text("")
    site.kill("a")
    time.sleep(1)
    hosts.write_text("127.0.0.1 machine.test\n")
    site.start("a", join=name, listen=address)
    if site.get(KEY, seconds=5) != "saved":
        fail("the machine did not serve again")
    if bench.wait() not in (0, 4):
        fail(f"bench exited with {bench.returncode}")
    judge(bench.returncode == 4, "requests of bench failed although the machine served", "bench went on")
