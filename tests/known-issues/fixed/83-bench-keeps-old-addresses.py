"""A machine that is known by name restarts at another IP address while `bench` runs. `bench` must follow the name.
"""

# passes

import subprocess
from pathlib import Path

from computers import Site
from rawclient import BIN
from verdict import fail, judge

PORT, KEY = 12400, "9999/1798761600000000/p"
with Site("a", watermarks=True) as site:
    site.all = site.address["a"] = f"machine.test:{PORT}"
    # Only this case sees the mount.
    hosts = Path(site.dir, "hosts")
    hosts.touch()
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)

    def start_at(ip):
        hosts.write_text(f"{ip} machine.test\n")
        site.start("a", listen=f"{ip}:{PORT}")

    start_at("127.0.0.2")
    site.until(lambda: site.cli("init").returncode == 0, "the cluster was not founded")
    site.put(KEY, "saved")
    load = ["--rate", "50", "--clients", "8", "--duration", "10s", "--timeout", "10s"]
    bench = subprocess.Popen([BIN, "bench", "--cluster", site.all, *load])
    site.until(lambda: site.cli("scan", "--to", "201", "--limit", "1").stdout.strip(), "bench wrote nothing")
    site.kill("a")
    start_at("127.0.0.3")
    if site.get(KEY, seconds=5) != "saved":
        fail("the machine did not serve again")
    if bench.wait() not in (0, 4):
        fail(f"bench exited with {bench.returncode}")
    judge(bench.returncode == 4, "requests of bench failed although the machine served", "bench followed the machine")
