"""Two machines that lack the audit trail start while the third is paused. Its disk is replaced as soon as all is well."""

# fails sometimes

import shutil
import time

from computers import Site
from rawclient import Conn, clear
from verdict import give_up, judge

with Site() as site:

    def acts() -> int:
        return len(site.cli("audit", "--json").stdout.splitlines())

    def empty(machine):
        site.kill(machine)
        shutil.rmtree(f"{site.dir}/{machine}")

    site.found()
    site.kill("b")
    connection = Conn(12400)
    connection.insist(clear(b"a", b"b"))
    for batch in range(50):
        connection.many([clear(b"%d-%d-a" % (batch, n), b"%d-%d-b" % (batch, n) * 20) for n in range(100)])
    if (before := acts()) < 1000:
        give_up(f"the trail has only {before} acts")
    empty("c")
    site.pause("a")
    site.start("b")
    site.start("c")
    time.sleep(4)
    site.resume("a")
    site.until_well()
    empty("a")
    site.start("a")
    site.until_well()
    judge((after := acts()) < before, f"{after} of {before} acts are left", "the trail is whole")
