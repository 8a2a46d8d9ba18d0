"""A machine returns under its name at another IP address. The Python client must follow it within a call's usual timeout.

With `silent`, the packets to the old address are dropped.
"""

# passes
# passes: silent

import contextlib
import subprocess
import sys
from pathlib import Path

from computers import Site
from rightlink import Client, Error
from verdict import judge

PORT = 12400
with Site("a", watermarks=True) as site:
    site.all = site.address["a"] = f"machine.test:{PORT}"
    # Only this case sees the mount and the filter.
    hosts = Path(site.dir, "hosts")
    hosts.touch()
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)

    def start_at(ip):
        hosts.write_text(f"{ip} machine.test\n")
        site.start("a", listen=f"{ip}:{PORT}")

    start_at("127.0.0.2")
    site.until(lambda: site.cli("init").returncode == 0, "the cluster was not founded")
    site.put("key", "saved")
    with Client(site.all, timeout=6) as client:
        client.get(b"key")
        site.kill("a")
        if "silent" in sys.argv:
            rules = "table ip site { chain in { type filter hook input priority 0; ip daddr 127.0.0.2 drop; }; }"
            subprocess.run(["nft", rules], check=True)
        # It looks the name up while that still leads to the old address.
        with contextlib.suppress(Error):
            client.get(b"key")
        start_at("127.0.0.3")
        site.until(lambda: site.get("key", seconds=0) == "saved", "the machine did not serve again")
        try:
            value = client.get(b"key")
        except Error as error:
            value = error
    judge(value != b"saved", f"the lookup gave {value!r}")
