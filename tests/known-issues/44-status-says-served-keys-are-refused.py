"""When `status` cannot dial a group's leader, it says that the group's keys are refused, although they are served.

In the control, it can dial every machine.
"""

# fails always
# passes: control

import json
import sys

from partitions import OPERATOR, Site, show
from verdict import give_up, judge

with Site() as site:
    site.found(3)
    site.cli("put", "17/1/p", "saved", check=True)
    leader = site.node_at(json.loads(site.cli("locate", "17/1/p", "--json", check=True).stdout)["leader"])
    others = [i for i in range(3) if i != leader]
    if "control" not in sys.argv:
        site.cut([OPERATOR], [leader])
    show(status := site.cli("status", at=others))
    if site.cli("get", "17/1/p", "--timeout", "20s", at=others).stdout != "saved\n":
        give_up("the key is not served")
    judge("are refused" in status.stdout, "`status` says that served keys are refused", "`status` claims no refusal")
