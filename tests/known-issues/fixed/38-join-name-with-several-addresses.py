"""One name stands for all the machines, as a headless service does. Its first address is the new machine's own.

  joins   The new machine must join the live cluster.
  init    The members are down. `init` must not found a second cluster on the new machine.
  founds  No cluster exists, and no machine has a seed. `init` on that name must take them all.
"""

# passes: joins
# passes: init
# passes: founds

import socket
import subprocess
import sys
import time
from pathlib import Path

from computers import Site
from rawclient import BIN
from verdict import give_up, judge

PORT, IPS = 12400, {"n": "127.0.0.2", "a": "127.0.0.3", "b": "127.0.0.4", "c": "127.0.0.5"}
NAME = f"store.test:{PORT}"
with Site("nabc", watermarks=True) as site:
    site.address = {machine: f"{ip}:{PORT}" for machine, ip in IPS.items()}
    # Only this case sees the mount.
    hosts = Path(site.dir, "hosts")
    hosts.write_text("".join(f"{ip} store.test\n" for ip in IPS.values()))
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
    found = [entry[4][0] for entry in socket.getaddrinfo("store.test", PORT, type=socket.SOCK_STREAM)]
    if len(found) != len(IPS) or found[0] != IPS["n"]:
        give_up(f"the name resolves to {found}")

    if "founds" in sys.argv:
        for machine in IPS:
            site.start(machine, join=site.address[machine])
        site.until(lambda: all("waiting to join" in site.log(machine) for machine in IPS), "a node did not start")
        said = subprocess.run([BIN, "init", "--cluster", NAME], capture_output=True, text=True).stdout
        judge("4 machines" not in said, f"`init` said {said!r}")

    site.found("abc")
    if "init" in sys.argv:
        site.kill(*"abc")
    site.start("n", join=NAME)
    site.until(lambda: "waiting to join" in site.log("n"), "the new machine did not start")
    if "init" in sys.argv:
        code = site.cli("init", at="n").returncode
        judge(code != 3, f"`init` exited with {code}")
    deadline = time.time() + 15
    while not (has_joined := "4 of 4 machines" in site.cli("status", at="abc").stdout) and time.time() < deadline:
        time.sleep(0.2)
    judge(not has_joined, "it did not join", "it joined")
