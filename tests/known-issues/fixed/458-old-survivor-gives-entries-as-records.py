"""A survivor that runs the last release has missed that the index was turned off. No entry may become a record."""

# passes

import os
import shutil
import time

from partitions import Site, show
from verdict import fail, judge

RECORDS = 200
PREVIOUS = os.environ["PREVIOUS_PROGRAM"]

with Site() as site:

    def insist(*words: str) -> None:
        site.until(lambda: site.cli(*words).returncode == 0, f"`{words[0]}` failed")

    # The first three have the records. The others keep the roster in which the index is off.
    site.start(*range(6), program=PREVIOUS)
    site.until(lambda: site.cli("init", executable=PREVIOUS).returncode == 0, "the cluster was not founded")
    site.until_well()
    site.fill(RECORDS)
    insist("set", "parcel-index", "on")
    insist("where", "p")
    site.stop(2)
    insist("set", "parcel-index", "off")
    time.sleep(2)
    site.kill(0, 1)
    for node in 0, 1:
        shutil.rmtree(site.data(node))
    site.start(2, program=PREVIOUS)
    site.start(0, 1, join=[2])

    def attempt() -> str:
        command = site.advice()
        done = command and site.cli(*command)
        return done.stderr if done and (done.returncode == 0 or "needs this release" in done.stderr) else ""

    if "needs this release" in (said := site.until(attempt, "no loss could be accepted", seconds=60)):
        if "Nothing was changed" not in said or site.address(2) not in said:
            judge(True, said)
        site.stop(2)
        site.start(2)
        show(site.accept_loss())
    if (count := site.count()) is None:
        fail("every scan was refused")
    judge(count != RECORDS, f"{RECORDS} records were counted as {count}")
