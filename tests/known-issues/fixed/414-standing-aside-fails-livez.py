"""A machine that stands aside fails `/livez`, although its thread answers at once.

The manual says to restart a machine that keeps failing it. That would happen while the operator is choosing between two
histories, and after a restart the side that starts first serves.

In the control no machine is restored from an image.
"""

# passes: images

import re
import subprocess
import sys
import time
import urllib.error
import urllib.request

from computers import Site
from rawclient import BIN
from verdict import judge


def vouch():
    advice = re.search(r"`rightlink (vouch [^`-][^`]*)`", site.cli("status").stdout)
    return advice and subprocess.run([BIN, *advice[1].split()]).returncode == 0


with Site("abc", watermarks=True) as site:
    site.found()
    site.stop(*"ab")
    for machine in "ab":
        site.copy(machine, f"image-{machine}")
        site.copy(f"computer-{machine}/second-disk", f"watermark-{machine}")
        site.start(machine)
    site.until_well()
    site.cli("set", "repair-after", "7m", check=True)
    time.sleep(6)
    if sys.argv[1] == "images":
        site.stop(*"abc")
        site.reboot(*"ab")
        for machine in "ab":
            site.copy(f"image-{machine}", machine)
            site.restore_watermark(f"watermark-{machine}", machine)
            site.start(machine)
        site.until(vouch, "the images did not serve")
        site.cli("set", "repair-after", "9m", check=True)
        site.start("c")
        site.until(lambda: "stood_aside" in site.log("c"), "the third machine did not stand aside")
    try:
        code = urllib.request.urlopen(f"http://{site.address['c']}/livez", timeout=5).status
    except urllib.error.HTTPError as error:
        code = error.code
    judge(code != 200, f"/livez answered {code}")
