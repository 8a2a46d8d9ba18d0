"""Every node's clock is ahead by so many seconds when a retention is set from a computer whose clock is right. A record that
has 45 seconds left must stay, whether the command is refused or not. If it is not, one that has expired must go."""

# passes: 55
# passes: 86400

import sys
import time

from clocks import ahead_by
from partitions import Site
from verdict import give_up, judge

LEAD = int(sys.argv[1])
with Site() as site:
    site.found(3, env=ahead_by(LEAD))
    expires_at = time.time() + 45
    old, young = (f"7/{int((moment - 3600) * 1e6)}/p" for moment in (expires_at - 600, expires_at))
    for key in old, young:
        site.cli("put", key, "scanned", check=True)
    done = site.cli("set", "retention", "1h", "--depots", "7", "--yes")
    print(done.stderr)
    if LEAD > 60 and done.returncode == 3:
        assert "Set the wrong clocks right" in done.stderr
    else:
        site.until(lambda: site.cli("get", old).returncode == 1, "nothing expired", seconds=40)
    is_gone = site.ask("get", young).returncode == 1
    if is_gone and time.time() > expires_at:
        give_up("the record's time has come")
    judge(is_gone, "a record has expired early", "the record stayed")
