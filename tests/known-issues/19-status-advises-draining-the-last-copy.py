"""While a group has no replica left, `status` advises draining the one machine whose disk still has its records.

A machine is down for longer than `repair-after`, and its seats are given away. Later the three members of one of
those groups are lost. `status` says that the first machine "has been replaced wherever it held keys", and how to
forget it. `drain` agrees at once, and when the machine is started it erases its disk, although the group is still
without a replica. In the control it is started without the drain, and every record is salvaged.
"""

# fails always
# passes: control

import json
import sys
import time

from partitions import Site, show
from verdict import give_up, judge

CONTROL, RECORDS = "control" in sys.argv, 1000
with Site() as site:

    def home():
        return [
            site.node_at(address)
            for address in json.loads(site.cli("locate", "1/0/p", "--json").stdout or "{}").get("replicas", ())
        ]

    site.found(21)  # So many that the roster's group keeps its majority.
    site.cli("hold", "balance", "1h", check=True)
    site.cli("set", "repair-after", "1s", check=True)
    site.fill(RECORDS)
    time.sleep(2)
    old = max(home())
    site.kill(old)
    site.until(
        lambda: (
            f"{site.address(old)} has been replaced" in site.cli("status").stdout
            or site.status()["groups_under_replicated"] == 0
        ),
        "the repair did not end",
    )
    site.cli("set", "repair-after", "1h", check=True)
    time.sleep(3)
    site.kill(*home())
    time.sleep(3)
    status = site.cli("status").stdout
    print(
        "".join(
            line[:260] + "\n"
            for line in status.splitlines()
            if line.startswith(("! Group 1 ", "! Too few", f"> {site.address(old)}"))
        )
    )
    if f"`rightlink drain {site.address(old)}`" in status and not CONTROL:
        show(site.cli("drain", site.address(old)))
    site.start(old)
    time.sleep(8)
    if site.running[old].poll() is not None:
        print("its last words:", site.log(old).splitlines()[-1])
        site.running.pop(old)
    done = site.accept_loss()
    if done.returncode:
        give_up("the recovery did not finish: " + done.stderr)
    left = site.count()
    judge(
        left != RECORDS,
        f"a sound disk had all {RECORDS} records. After the advised drain it erased itself, and {left} are left",
        f"all {RECORDS} records were salvaged",
    )
