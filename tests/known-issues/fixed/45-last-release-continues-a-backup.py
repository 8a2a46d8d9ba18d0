"""A backup has a revoked name, and the last release then adds an increment, which has no list. A restore must revoke the name.

  pruned  The backup is pruned up to that increment first.
"""

# passes
# passes: pruned

import os
import shutil
import sys

from partitions import Site
from rawclient import BIN, PatientCluster
from verdict import give_up, judge

PREVIOUS = os.environ["PREVIOUS_PROGRAM"]

with PatientCluster(PREVIOUS, 3, 14350, secure=True) as lost, Site(14360) as new:
    lost.up()
    lost.issue("gone", "reader")
    # The new cluster has certificates from before the name was revoked.
    certs, place = shutil.copytree(lost.dir / "certs", f"{new.dir}/certs"), f"{new.dir}/backup"
    lost.run("put", "key", "secret")
    lost.run("backup", place)
    lost.run("cert", "revoke", "gone")
    for program in BIN, PREVIOUS:
        lost.program = program
        lost.run("backup", place, "--incremental")
    os.environ["RIGHTLINK_TLS"] = f"{certs}/admin"
    for node in range(3):
        new.start(node, flags=["--tls", f"{certs}/node-{node}"])
    new.until(lambda: new.cli("init").returncode == 0, "the cluster was not founded")
    new.until_well()
    os.environ["RIGHTLINK_CLUSTER_ID"] = new.status()["cluster"]
    if new.cli("cert", "revoked", check=True).stdout:
        give_up("the new cluster was founded with the revocation")
    if "pruned" in sys.argv:
        new.cli("backup", place, "--prune-before", "2100-01-01T00:00:00Z", check=True)
    new.cli("restore", place, check=True)
    seen = [new.cli("get", "key", "--tls", f"{certs}/{name}").stdout.strip() for name in ("admin", "gone")]
judge(seen != ["secret", ""], "the admin got {!r}, and the revoked reader {!r}".format(*seen))
