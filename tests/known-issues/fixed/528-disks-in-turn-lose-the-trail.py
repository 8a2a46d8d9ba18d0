"""Each disk is replaced as soon as the last one's machine is ready. The audit trail must outlive that."""

# passes

import shutil

from computers import Site
from rawclient import Conn, clear
from verdict import fail, judge

with Site() as site:

    def acts() -> int:
        return len(site.ask("audit", "--json").stdout.splitlines())

    site.found()
    connection = Conn(12400)
    for batch in range(50):
        connection.many([clear(b"%d-%d-a" % (batch, n), b"%d-%d-b" % (batch, n) * 20) for n in range(100)])
    if (before := acts()) < 4000:
        fail(f"the trail has only {before} acts")
    for machine in "abc":
        site.kill(machine)
        shutil.rmtree(f"{site.dir}/{machine}")
        site.start(machine)
        site.until_well()
    judge((after := acts()) < before, f"{after} of {before} acts are left", "the trail is whole")
