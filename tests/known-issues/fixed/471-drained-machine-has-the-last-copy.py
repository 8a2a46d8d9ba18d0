"""A dead machine is drained. It returns when its groups have lost their majorities, and then the last member goes too.

Its disk is the only one left, and `remains` must save it.
"""

# passes
# passes: shards

import glob
import re
import sys

from partitions import Site, show
from verdict import give_up, judge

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
            give_up("every scan was refused")
        judge(count != RECORDS, f"of {RECORDS} records, {count} were restored")
