"""One lookup must not make `status` say of a sound cluster that it was rolled back.

It presents a receipt with an invented hash. With `index`, it has the hash of an earlier term and an entry beyond that term's end.
With `recovery`, it names a recovery that there has never been. With `upgraded`, the previous release has founded the cluster.
The control presents the receipt as it was given.
"""

# passes
# passes: index
# passes: upgraded
# passes: recovery
# passes: control

import os
import subprocess
import sys

from partitions import Site
from rawclient import Conn, blob, get, num, parse
from verdict import fail, judge

PORT, PREVIOUS, TAG_BITS = 14390, os.environ["PREVIOUS_PROGRAM"], 22


def fetch_receipt():
    return Conn(PORT).one(get(b"key")).get(24) or fail("no receipt came")


def restart(site):
    site.kill(0)
    site.start(0)
    site.until_well()


with Site(PORT) as site:
    if "upgraded" in sys.argv:
        site.start(0, program=PREVIOUS)
        site.until(lambda: subprocess.run([PREVIOUS, *site.command("init")[1:]]).returncode == 0, "nothing was founded")
        restart(site)
    else:
        site.found(1)
    if "upgraded" in sys.argv:
        site.until(lambda: site.cli("upgrade", "finalize", "--yes").returncode == 0, "the upgrade was not finalized")
        site.until(lambda: all(divmod(parse(fetch_receipt())[2], 1 << TAG_BITS)), "receipts have no tags")
    site.ask("put", "key", "value")
    receipt, invention = fetch_receipt(), b"" if "control" in sys.argv else b"\x19invented"
    if "index" in sys.argv:
        restart(site)
        invention = num(2, parse(receipt)[2] + (1000 << TAG_BITS))
    Conn(PORT).one(get(b"key") + (num(25, 1) if "recovery" in sys.argv else blob(24, receipt + invention)))
    status = site.cli("status").stdout
alarms = [alarm for alarm in ("Rolled back", "Unaware of a recovery") if alarm in status]
judge(bool(alarms), f"`status` says {alarms}", "`status` raises no alarm")
