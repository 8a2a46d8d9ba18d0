"""Two machines that lack the audit trail start while the third is paused. Its disk is replaced as soon as all is well.

With `readyz` it goes by each machine's `/readyz`, and not by `status`.
"""

# passes
# passes: readyz

import contextlib
import shutil
import sys
import time
import urllib.request

from computers import Site
from rawclient import Conn, blob, varint
from verdict import fail, judge

ANNOUNCE, ISSUE_CERTIFICATE = 30, 1


def announce_certificate(number: int) -> bytes:
    """Returns the request of `cert issue`, which adds an entry to the trail and none to any group's log."""
    name, role = b"gate-%d" % number, b"scanner:" + b"17," * 300 + b"18"
    texts = b"".join(varint(len(text)) + text for text in (name, role))
    return blob(10, bytes([ANNOUNCE]) + varint(number) + bytes([ISSUE_CERTIFICATE]) + texts)


with Site() as site:

    def acts() -> int:
        return len(site.ask("audit", "--json").stdout.splitlines())

    def empty(machine: str) -> None:
        site.kill(machine)
        shutil.rmtree(f"{site.dir}/{machine}")

    def is_ready(machine: str) -> bool:
        with contextlib.suppress(OSError):
            return urllib.request.urlopen(f"http://{site.address[machine]}/readyz").status == 200
        return False

    site.found()
    site.kill("b")
    connection = Conn(12400)
    for batch in range(30):
        connection.many([announce_certificate(100 * batch + n) for n in range(100)])
    if (before := acts()) < 1000:
        fail(f"the trail has only {before} acts")
    empty("c")
    site.pause("a")
    site.start("b")
    site.start("c", join=site.address["b"])
    site.until(lambda: site.log("c").count("running in a cluster") > 1, "the empty machine did not rejoin")
    time.sleep(3)
    site.resume("a")
    if "readyz" in sys.argv:
        site.until(lambda: all(map(is_ready, "abc")), "the machines did not become ready")
    else:
        site.until_well()
    empty("a")
    site.start("a")
    site.until_well()
    judge((after := acts()) < before, f"{after} of {before} acts are left", "the trail is whole")
