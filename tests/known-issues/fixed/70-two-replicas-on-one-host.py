"""Three hosts run two nodes each, with no `--zone`. Every depot must outlive the loss of any host.

With `upgraded`, the last release founds the cluster. `status` must then name the groups at risk, and `upgrade finalize`
must spread them. With `zone`, all the nodes name one zone.
"""

# passes
# passes: zone
# passes: upgraded

import os
import sys

from partitions import Site
from rawclient import BIN
from verdict import judge

DEPOTS = range(1, 13)


class Hosts(Site):
    def address(self, i: int) -> str:
        return f"127.0.0.{1 + i // 2}:{self.port + i % 2}"


with Hosts() as site:
    flags = ["--zone", "a"] if "zone" in sys.argv else []
    if "upgraded" in sys.argv:
        previous = os.environ["PREVIOUS_PROGRAM"]
        site.start(*range(6), program=previous)
        site.until(lambda: site.cli("init", executable=previous).returncode == 0, "the cluster was not founded")
        site.until_well()
        site.stop(*range(6))
        site.start(*range(6), program=BIN)
        site.until_well()
        at_risk = sum(len(host["groups"]) for host in site.status()["groups_at_risk"])
        if at_risk != site.status()["groups"] or "The loss of host 127.0.0.1" not in site.cli("status").stdout:
            judge(True, f"`status` names {at_risk} groups at risk, and every group is")
        site.until(lambda: site.cli("upgrade", "finalize", "--yes").returncode == 0, "the upgrade was not finalized")
        site.until(lambda: site.status()["groups_moving"] == 0, "the moves did not end")
    else:
        site.found(6, flags=flags)
    site.cli("import", input="".join(f"{depot},2027-01-01T08:00:00Z,P,scanned\n" for depot in DEPOTS), check=True)

    stopped = 0
    for host in [(0, 1), (2, 3), (4, 5)]:
        site.kill(*host)
        stopped += sum(site.cli("get", f"{depot}/2027-01-01T08:00:00Z/P", "--timeout=10s").returncode != 0 for depot in DEPOTS)
        site.start(*host, flags=flags)
        site.until_well()
    doubled = [it["group"] for it in site.status()["group_details"] if len({at.split(":")[0] for at in it["replicas"]}) < 3]
judge(stopped or doubled, f"{stopped} lookups failed without a host, and these groups have two replicas on one: {doubled}")
