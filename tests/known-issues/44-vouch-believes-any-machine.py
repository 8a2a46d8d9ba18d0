"""`vouch` does not check which machine answers. When a dead machine's address leads to another member, as after a
mistake in a name server, it reports on that member's disk as if it were the dead machine's.

In the control, the address leads nowhere.
"""

# fails always
# passes: control

import subprocess
import sys

from partitions import Site, show
from verdict import judge

with Site() as site:
    site.found(3)
    site.kill(2)
    if "control" not in sys.argv:
        rule = f"type nat hook output priority -100; tcp dport {site.port + 2} redirect to :{site.port};"
        subprocess.run(
            ["nft", "-f", "-"], input=f"table ip names {{ chain out {{ {rule} }}\n}}\n", text=True, check=True
        )
    show(done := site.cli("vouch", site.address(2)))
    judge(
        f"The disk of {site.address(2)} is proven" in done.stderr,
        "`vouch` says that the disk of a dead machine is proven",
        "`vouch` says nothing of the dead machine's disk",
    )
