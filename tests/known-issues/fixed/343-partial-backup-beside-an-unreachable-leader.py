"""A range is down, and the backup's computer cannot reach the leader of the next one, which serves through the other machines.
`backup --partial` must save that range.
"""

# passes

import json
import time

from partitions import OPERATOR, Site
from verdict import fail, give_up, judge

DEPOTS, MICROS, EACH = range(1, 41), 1_798_761_600_000_000, 1_100

with Site() as site:
    place = f"{site.dir}/backup"
    site.found(6)
    # Each large import goes to a group that is drawn by lot.
    for depot in DEPOTS:
        site.cli("import", input="".join(f"{depot},{MICROS + n},p,{'x' * 1000}\n" for n in range(EACH)))
    site.ask("hold", "balance", "1h")
    site.until_well()
    homes = {depot: json.loads(site.ask("locate", f"{depot}/{MICROS + 500}/p", "--json").stdout) for depot in DEPOTS}
    members = {depot: {site.node_at(address) for address in home["replicas"]} for depot, home in homes.items()}
    apart = [depot for depot in DEPOTS[1:] if len(members[depot - 1] - members[depot]) >= 2]
    if not apart:
        give_up("no range on other machines follows one that can be stopped")
    depot = apart[0]
    hidden = site.node_at(homes[depot]["leader"])
    site.kill(*sorted(members[depot - 1] - members[depot])[:2])
    site.cut([OPERATOR], [hidden])
    time.sleep(5)
    near, key = [node for node in site.running if node != hidden], f"{depot}/{MICROS + 500}/p"
    site.until(lambda: site.cli("get", key, at=near).returncode == 0, "the range is not served")
    made = site.cli("backup", place, "--partial", at=near)
    if "is partial" not in made.stderr:
        fail(f"no partial backup was made: {made.stderr}")
    site.heal()
    merged = site.cli("restore", place, "--partial", "--merge", "--from", key, "--to", key + "+", "--timeout", "20s", at=near)
    if merged.returncode:
        fail(f"the backup was not compared with the cluster: {merged.stderr}")
    judge("already had 1 of" not in merged.stdout, f"the backup lacks {key}", f"the backup has {key}")
