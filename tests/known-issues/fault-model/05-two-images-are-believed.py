"""Both holders of a write are restored from images that include their watermarks. That is bit for bit a power cut
from which all return, and three machines have no outside witness. So the group serves without the write, but must refuse a
client that has its receipt, and raise the alarm.

In the control, the watermarks are not restored, and nobody may read the older value.
"""

# passes
# passes: control

import sys
import time

from computers import Site
from rawclient import Conn, blob, get
from verdict import judge

CONTROL, KEY, PORT, RECEIPT = "control" in sys.argv, "key", 12400, 24
with Site(watermarks=True) as site:
    site.found()
    site.put(KEY, "old")
    time.sleep(1)
    site.kill("a", "b", "c")
    for machine in "ab":
        site.copy(machine, f"image-{machine}")
        site.copy(f"computer-{machine}/second-disk", f"watermark-{machine}")
        site.start(machine)
    site.await_restart_check()
    site.put(KEY, "new", at="ab")
    receipt = Conn(PORT).insist(get(KEY.encode()))[RECEIPT]
    site.kill("a", "b"), site.reboot("a", "b")
    for machine in "ab":
        site.copy(f"image-{machine}", machine)
        if not CONTROL:
            site.restore_watermark(f"watermark-{machine}", machine)
    for machine in "abc":
        site.start(machine)
    value = site.get(KEY, seconds=10)
    if CONTROL:
        judge(value not in ("new", "refused"), f"after new was confirmed, the key read {value}")
    site.until(lambda: site.get(KEY, seconds=0) != "refused", "the group does not serve")
    refusal = Conn(PORT).ask(get(KEY.encode()) + blob(RECEIPT, receipt))
    is_detected = "rolled back" in str(refusal) and "Rolled back" in site.cli("status").stdout
    judge(not is_detected, f"the client that saw the write was told {refusal}", "its client is refused, and the alarm is raised")
