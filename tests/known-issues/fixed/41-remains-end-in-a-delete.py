"""A delete is the last acknowledged write of two members, which return after a recovery. A merge of their remains must make it, or
list its key, which `--doubtful replace` must then delete.

With `control`, another leaf is written for two seconds after the delete.
"""

# passes

import glob
import json
import re
import sys
import time

from partitions import Site, show
from verdict import give_up, judge

KEY, OTHER = "1/1790000000000000/a", "1/1790000000000039/a"


def insist(site, *words):
    site.until(lambda: site.cli(*words).returncode == 0, f"`{words[0]}` failed")


def remains(site):
    found = set(re.findall(r"rightlink remains (\S+) --groups ([\d,]+)", site.cli("status").stdout))
    return len({address for address, _ in found}) == 2 and found


with Site() as site:
    site.found(5, "--leaf-records=8")
    for chore in "balance", "moves":
        insist(site, "hold", chore, "1h")
    for n in range(40):
        insist(site, "put", f"1/{1790000000000000 + n}/a", "v")
    time.sleep(2)
    survivor, *lost = [site.node_at(address) for address in json.loads(site.ask("locate", KEY, "--json").stdout)["replicas"]]
    site.kill(survivor)
    insist(site, "put", OTHER, "later")
    insist(site, "delete", KEY)
    for n in range(10 if "control" in sys.argv else 0):
        insist(site, "put", OTHER, f"later {n}")
        time.sleep(0.2)
    site.kill(*lost)
    site.start(survivor)
    if site.accept_loss(at=sorted(set(range(5)) - set(lost))).returncode or site.ask("get", KEY).returncode:
        give_up("the recovery did not bring the key back")
    site.start(*lost)
    for n, (address, groups) in enumerate(site.until(lambda: remains(site), "the members have no remains")):
        show(site.cli("remains", address, "--groups", groups, "--save", f"{site.dir}/saved{n}"))
    merges = [site.cli("restore", saved, "--merge", "--partial") for saved in glob.glob(f"{site.dir}/saved*/*")]
    for merge in merges:
        show(merge)
    is_listed = any("backup: no record" in merge.stdout and merge.returncode == 1 for merge in merges)
    is_back = site.ask("get", KEY).returncode == 0
    if is_back and not is_listed:
        judge(True, "the deleted key is back, and no merge listed it")
    for saved in glob.glob(f"{site.dir}/saved*/*"):
        show(site.cli("restore", saved, "--merge", "--partial", "--doubtful", "replace"))
    found = site.ask("get", KEY).returncode, site.count()
    judge(found != (1, 39), f"after the operator's word, the lookup's exit code and the count were {found}")
