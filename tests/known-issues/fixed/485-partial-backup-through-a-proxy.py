"""A range is down, and the backup's computer reaches only a proxy. `backup --partial` must save a later range that serves."""

# passes

import json
import subprocess

from partitions import OPERATOR, Site
from verdict import fail, give_up, judge

DEPOTS, MICROS, EACH, PROXY = range(1, 41), 1_798_761_600_000_000, 1_100, 9

with Site() as site:
    place = f"{site.dir}/backup"
    site.found(6)
    subprocess.Popen(site.command("proxy", "--listen", site.address(PROXY)), stderr=subprocess.DEVNULL, group=5000 + PROXY)
    # Each large import goes to a group that is drawn by lot.
    for depot in DEPOTS:
        site.cli("import", input="".join(f"{depot},{MICROS + n},p,{'x' * 1000}\n" for n in range(EACH)))
    site.ask("hold", "balance", "1h")
    site.until_well()
    keys = {depot: f"{depot}/{MICROS + 500}/p" for depot in DEPOTS}
    members = {depot: set(json.loads(site.ask("locate", key, "--json").stdout)["replicas"]) for depot, key in keys.items()}
    apart = [depot for depot in DEPOTS[1:] if len(members[depot - 1] - members[depot]) >= 2]
    if not apart:
        give_up("no range on other machines follows one that can be stopped")
    depot, key = apart[0], keys[apart[0]]
    site.kill(*map(site.node_at, sorted(members[depot - 1] - members[depot])[:2]))
    site.cut([OPERATOR], range(6))
    site.until(lambda: site.cli("get", key, at=[PROXY]).returncode == 0, "the range is not served")
    made = site.cli("backup", place, "--partial", at=[PROXY])
    if "is partial" not in made.stderr:
        fail(f"no partial backup was made: {made.stderr}")
    site.heal()
    merged = site.cli("restore", place, "--partial", "--merge", "--from", key, "--to", key + "+", "--timeout", "20s")
    judge("already had 1 of" not in merged.stdout, f"the backup lacks {key}: {merged.stderr}", f"the backup has {key}")
