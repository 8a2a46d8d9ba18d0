"""All three machines crash. One is dead, one has missed the last writes, and one comes back without its volume.
`status` must point to that volume. Once it is mounted, `status` must advise no loss, and every record must be there.
It must take no word of an operator.
"""

# passes

import os
import shutil
import time

from partitions import Site
from patience import eventually
from verdict import judge

RECORDS, LATE = 5000, 1000

with Site() as site:
    site.found(3)
    site.fill(RECORDS - LATE)
    site.kill(2)
    late = "".join(f"20,{n},p,late\n" for n in range(LATE))
    site.until(lambda: site.cli("import", input=late).returncode == 0, "the last writes were not acknowledged")
    site.kill(0, 1)
    site.start(2)
    os.rename(site.data(1), site.dir + "/volume")
    site.start(1, join=[2])
    time.sleep(8)
    pointer = f"Running on an empty or an old disk: {site.address(1)}"
    if pointer not in (said := eventually(lambda: site.cli("status").stdout, lambda said: pointer in said)):
        judge(True, "`status` does not point to the volume:\n" + said)

    site.stop(1)
    shutil.rmtree(site.data(1))
    os.rename(site.dir + "/volume", site.data(1))
    starts = site.log(1).count("running in a cluster")
    site.start(1, join=[2])
    site.until(lambda: site.log(1).count("running in a cluster") > starts, "the node did not start")
    time.sleep(5)
    if "`rightlink vouch " in (said := site.cli("status").stdout) or "`rightlink fork" in said:
        judge(True, "`status` asks for a word:\n" + said)
    left = site.count()
    judge(left != RECORDS, f"a scan returns {left} of {RECORDS} records")
