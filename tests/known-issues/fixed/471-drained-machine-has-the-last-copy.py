"""A dead machine is drained. It returns when its groups have lost their majorities, and then the last member goes too.

Its disk is the only one left, and `remains` must save it. With `empty`, new computers have the members' addresses.
With `unfinished`, the first save fails after it has begun to read, and the members then return.
"""

# passes
# passes: shards
# passes: empty
# passes: unfinished

import glob
import re
import resource
import shutil
import sys

from partitions import Site, show
from verdict import fail, give_up, judge

RECORDS = 200
FLAGS = ["--shards", "2" if "shards" in sys.argv else "1"]

with Site() as site:
    place = f"{site.dir}/remains"
    site.found(3, flags=FLAGS)
    # With one machine down, the third is part of every majority.
    site.stop(0)
    site.fill(RECORDS)
    site.start(0, flags=FLAGS)
    site.until_well()
    site.stop(2)
    site.start(3, join=[0], flags=FLAGS)
    site.until(lambda: site.cli("drain", site.address(2)).returncode == 0, "the dead machine was not drained")
    site.kill(0, 3)
    site.start(2, flags=FLAGS)
    site.until(lambda: site.address(3) in site.cli("status", at=[2]).stdout, "it did not hear of its removal")
    site.kill(1)
    if "empty" in sys.argv:
        for node in 0, 1, 3:
            shutil.rmtree(site.data(node))
            site.start(node, join=[2], flags=[*FLAGS, "--watermark-dir", f"{site.dir}/new-{node}"])
        site.until(lambda: "3 of 3" in site.cli("status").stdout, "the new computers did not join")
    if "unfinished" in sys.argv:

        def limit_files() -> None:
            resource.setrlimit(resource.RLIMIT_FSIZE, (200, 200))

        if site.cli("remains", site.address(2), "--groups=1", "--save", place, preexec_fn=limit_files).returncode == 0:
            give_up("the first save did not fail")
        shutil.rmtree(place)
        site.start(0, 1, 3, flags=FLAGS)
        site.until(lambda: site.count() == RECORDS, "the members did not return")
        site.until(lambda: site.address(2) in site.cli("status", at=[0]).stdout, "the keeper was not listed")

    show(status := site.cli("status"))
    if not (command := re.search(r"`rightlink (remains [^`]*)`", status.stdout)):
        judge(True, "`status` gave no command that saves the last copy")
    show(saved := site.cli(*command[1].replace("DIR", place).split()))
    if saved.returncode:
        judge(True, "the last copy was not saved")

    with Site(port=13500) as new:
        new.found(1)
        for backup in glob.glob(f"{place}/*"):
            show(new.cli("restore", backup, "--merge", "--partial"))
        if (count := new.count()) is None:
            fail("every scan was refused")
        judge(count != RECORDS, f"of {RECORDS} records, {count} were restored")
