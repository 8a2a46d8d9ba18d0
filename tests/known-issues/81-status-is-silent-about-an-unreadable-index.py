"""Reads of both copies of a node's index fail. The node logs that, and could not start again. `status` says that all
is well, so nobody drains it.

In the control, only one copy is unreadable, which does no harm.
"""

# fails always
# passes: control

import subprocess
import sys
import time
from pathlib import Path

from computers import Site
from verdict import judge

CONTROL = "control" in sys.argv
with Site(watermarks=True) as site:
    site.found()
    site.put("7/1798761600000000/p", "saved")
    copies = Path(site.dir).glob("a/data-*/index" + ("" if CONTROL else "*"))
    strace = ["strace", "-f", "-o", "/dev/null", "-e", "trace=pread64", "-e", "inject=pread64:error=EIO"]
    subprocess.Popen([*strace, *(f"-P{copy}" for copy in copies), "-p", str(site.running["a"].pid)])
    if CONTROL:
        time.sleep(25)
    else:
        site.until(lambda: "index_unreadable" in site.log("a"), "the node did not notice", seconds=60)
        time.sleep(3)
    print(status := site.cli("status").stdout)
    is_hidden = "index_unreadable" in site.log("a") and "All is well" in status and "index" not in status
    judge(is_hidden, "status says that all is well of a node that could not start again", "status hides nothing")
