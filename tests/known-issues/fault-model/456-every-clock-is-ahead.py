"""Every clock is a day ahead when a cluster is founded, so its revisions are too. Its backup is restored into a sound cluster.

That is refused on a computer whose clock is further ahead still. On one with a true clock it warns, and passes the backup's revisions.
"""

# passes

import json
import os
import tempfile

from clocks import ahead_by
from partitions import Site, show
from verdict import judge

BACKUP, KEY, FAST = f"{tempfile.mkdtemp()}/backup", "1/1790000000000000/claim", ahead_by(86400)


def write(site):
    return int(json.loads(site.ask("put", KEY, "taken", "--json").stdout)["revision"])


with Site() as site:
    site.start(0, env=FAST)
    site.until(lambda: site.cli("init", env=os.environ | FAST).returncode == 0, "the cluster was not founded")
    lost = write(site)
    show(site.cli("backup", BACKUP))

with Site() as site:
    site.found(1)
    show(refused := site.cli("restore", BACKUP, "--timeout=1s", env=os.environ | ahead_by(2 * 86400)))
    show(restored := site.cli("restore", BACKUP))
    later = write(site)
is_refused = refused.returncode == 3 and "the clocks disagree" in refused.stderr
is_warned = restored.returncode == 0 and "revisions are ahead of this computer's clock" in restored.stderr
judge(not (is_refused and is_warned and later > lost), f"refused: {is_refused}, warned: {is_warned}, and {later} followed {lost}")
