"""An import is cut short by a break in the network, and says "Importing the same input again is safe". The second
import succeeds. Some seconds later, puts of the first one arrive after all, because the system goes on sending what
a closed socket holds. The input has two lines for each key, of which the later is to win. Those keys go back to the
earlier line, for good.

In the control the second import waits until those puts have arrived.
"""

# fails sometimes
# passes: control

import os
import subprocess
import sys
import time

from partitions import Site, show
from rawclient import Conn, get, parse
from verdict import give_up, judge

CONTROL, KEYS = "control" in sys.argv, 60000


def nft(script):
    done = subprocess.run(["nft", "-f", "-"], input=script, text=True, capture_output=True)
    if done.returncode:
        give_up("nft: " + done.stderr)


def lingering():
    return sum(line.split()[3] == "04" for line in open("/proc/net/tcp").readlines()[1:])  # FIN-WAIT-1


with Site() as site:
    site.found(3)
    with open(path := site.dir + "/input.csv", "w") as file:
        for value in "first", "corrected":
            file.writelines(f"1,{n},p,{value}\n" for n in range(KEYS))
    # The operator's connections are marked, so that their packets can be lost on the way even after the command has ended.
    nft(
        f"table ip blip {{ chain out {{ type filter hook output priority 0; meta skgid {os.getgid()} ct state new ct mark set 1; }}\n"
        "chain in { type filter hook input priority 0; }\n}\n"
    )
    first = subprocess.Popen(site.command("import", path), stderr=subprocess.PIPE, text=True)
    watcher, key = Conn(site.port), (1).to_bytes(4, "big") + (2000).to_bytes(8, "big") + b"p"
    while 1 not in parse(watcher.one(get(key)).get(8, b"")) and first.poll() is None:
        pass
    nft("add rule ip blip in ct mark 1 ct direction original drop\n")
    began = time.time()
    print(first.stderr.read() + f"(exit {first.wait()})")
    if first.returncode != 4:
        give_up("the first import was not cut short")
    time.sleep(max(0, began + 15 - time.time()))
    nft("delete table ip blip\n")

    def until_delivered():
        site.until(lambda: lingering() == 0, "the sockets linger", seconds=60), time.sleep(2)

    if CONTROL:
        until_delivered()
    show(second := site.cli("import", path))
    if second.returncode:
        give_up("the second import failed")

    def undone():
        return site.cli("scan", "--json").stdout.count('"first"')

    at_once = undone()
    until_delivered()
    later = undone()
    judge(
        later > 0,
        f"after an import that succeeded, {at_once} keys had their earlier line, and a little later {later} have",
        "every key has its later line",
    )
