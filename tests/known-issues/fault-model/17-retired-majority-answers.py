"""Two members of three run on behind a partition while their loss is accepted, so the operator's word is false. They
then answer with a value that has been overwritten. Once the partition ends they must stop, and `status` must report
the write that only they have.

In the controls they were stopped, as the operator attested. They are started while the others are up, or together
while the others are down.
"""

# passes: partition
# passes: control
# passes: together

import sys
import time

from partitions import OPERATOR, Site
from verdict import fail, judge

MODE = sys.argv[1]
with Site() as site:
    site.found(6)
    site.cli("put", "1/1/p", "old", check=True)
    time.sleep(1)
    if MODE == "partition":
        site.cut([0, 1], [2, 3, 4, 5, OPERATOR])
    else:
        site.kill(0, 1)
    done = site.accept_loss(at=[2])
    if done.returncode:
        fail("the recovery did not finish: " + done.stderr)
    site.until(lambda: site.cli("put", "1/1/p", "new", at=[2]).returncode == 0, "the put was not acknowledged")
    if MODE == "partition":
        site.heal(OPERATOR)
    else:
        if MODE == "together":
            site.stop(2, 3, 4, 5)
        site.start(0, 1)
    deadline = time.time() + 20
    while (read := site.cli("get", "1/1/p", at=[0, 1])).returncode and time.time() < deadline:
        time.sleep(0.2)
    value = read.stdout.strip()
    if MODE == "partition":
        if value != "old" or site.cli("put", "1/2/p", "stray", at=[0, 1]).returncode:
            fail("the two did not serve on")
        site.heal()
        deadline = time.time() + 30
        while not (is_reported := "rightlink remains" in site.cli("status", at=[2]).stdout) and time.time() < deadline:
            time.sleep(0.2)
        value = site.ask("get", "1/1/p", at=[0, 1]).stdout.strip()
        said = f"after the partition a lookup gave {value!r}, and the stray write was reported: {is_reported}"
        judge(value != "new" or not is_reported, said, said)
    judge(value == "old", "a lookup gave `old` after `new` was acknowledged", f"a lookup gave {value!r}")
