"""Two members are declared stopped, but are only cut off. They put and delete keys after clients have changed the same keys in the
recovered cluster. A merge of their remains must list just those keys, and `--doubtful replace` must then give them the last writes.

With `backup`, a backup of the two members is merged first. It cannot show their delete, and must not hide it even
once the operator has settled its own doubts (bug 742).
"""

# passes
# passes: backup

import glob
import json
import re
import sys
import time

from partitions import Site, show
from verdict import fail, judge

KEYS = ["both-put", "new-deleted", "new-only", "old-deleted", "old-only"]

with Site() as site:

    def insist(*words: str, at: list[int] | None = None) -> None:
        site.until(lambda: site.cli(*words, at=at).returncode == 0, f"`{words[0]}` failed")

    def remains() -> set[tuple[str, str]] | bool:
        found = set(re.findall(r"rightlink remains (\S+) --groups ([\d,]+)", site.cli("status").stdout))
        return len({address for address, _ in found}) == 2 and found

    def merge(backups: list[str], *flags: str) -> list[str]:
        merges = [site.cli("restore", backup, "--merge", "--partial", *flags) for backup in backups]
        for done in merges:
            show(done)
        return sorted({key for done in merges for key in re.findall(r"^In doubt: (\S+)", done.stdout, re.M)})

    def values() -> list[str]:
        return [site.ask("get", key).stdout.strip() for key in KEYS]

    site.found(5)
    for chore in "balance", "moves":
        insist("hold", chore, "1h")
    for key in KEYS:
        insist("put", key, "before")
    time.sleep(1)
    old = [site.node_at(address) for address in json.loads(site.ask("locate", KEYS[0], "--json").stdout)["replicas"]][:2]
    new = sorted(set(range(5)) - set(old))
    site.cut(old, new), site.cut(["operator"], old)
    if site.accept_loss(at=new).returncode:
        fail("the loss was not accepted")
    for key in "both-put", "new-only", "old-deleted", "unknown-to-old":
        insist("put", key, "new side", at=new)
    insist("delete", "new-deleted", at=new)

    site.heal("operator"), site.cut(["operator"], new)
    for key in "both-put", "new-deleted", "old-only":
        insist("put", key, "last", at=old)
    insist("delete", "old-deleted", at=old)
    if "backup" in sys.argv:
        # The two cannot confirm the roster (bug 845). With a gap, it would not exit with 0.
        insist("backup", f"{site.dir}/backup", "--partial", at=old)
    site.heal()
    for n, (address, groups) in enumerate(site.until(remains, "the members have no remains")):
        show(site.cli("remains", address, "--groups", groups, "--save", f"{site.dir}/saved{n}"))

    if "backup" in sys.argv and (listed := merge([f"{site.dir}/backup"])) != ["both-put", "new-deleted"]:
        judge(True, f"the merge of the backup listed {listed}")
    if "backup" in sys.argv:
        merge([f"{site.dir}/backup"], "--doubtful", "keep")
    saved = glob.glob(f"{site.dir}/saved*/*")
    listed, merged = set(merge(saved)) - {"old-only"}, values()[:4]
    if (listed, merged) != ({"both-put", "new-deleted", "old-deleted"}, ["new side", "", "new side", "new side"]):
        judge(True, f"the merges listed {listed}, and left {merged}")
    merge(saved, "--doubtful", "replace")
    found = [*values(), site.ask("get", "unknown-to-old").stdout.strip()]
    judge(found != ["last", "last", "new side", "", "last", "new side"], f"the operator's word left {found}")
