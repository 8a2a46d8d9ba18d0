"""One node of twelve is upgraded. It must fetch the audit trail from machines with which it shares no group."""

# passes

import os
import time

from rawclient import BIN, PatientCluster
from verdict import judge

with PatientCluster(os.environ["PREVIOUS_PROGRAM"], 12, 14330) as cluster:
    cluster.up("--cache-mb", 16)
    cluster.kill_one(7)
    cluster.program = BIN
    cluster.local("start", "--node", 7)
    deadline = time.monotonic() + 30
    while "All is well" not in (status := cluster.run("status", allowed=range(5))) and time.monotonic() < deadline:
        time.sleep(0.5)
    judge("All is well" not in status, status, "all is well")
