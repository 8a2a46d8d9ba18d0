"""The whole cluster loses power after it has admitted a fourth machine, and all four return.

  listed    The power fails as soon as the roster lists the newcomer. They must serve with no operator.
  identity  The same, as soon as the newcomer has saved its identity.
  emptied   It had been a member, and has lost its identity, its data and its watermark. The others are a majority, and must serve.
"""

# passes: listed
# passes: identity
# passes: emptied

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from computers import Site
from verdict import give_up, judge

MODE, KEY = sys.argv[1], "7/1798761600000000/p"


def kill_before_its_first_batch(site, home):
    # Slow syncs make the newcomer's first moments last long enough to aim at.
    library, source = f"{site.dir}/slow.so", Path(__file__).parent / "../support/slow-sync.c"
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    os.environ.update(LD_PRELOAD=library, SYNC_MS="5000")
    site.start("d")
    del os.environ["LD_PRELOAD"]
    awaited = home / ("identity.new" if MODE == "listed" else "identity")
    site.until(awaited.exists, "the newcomer was not admitted", seconds=90)
    site.kill("d")
    if any(home.glob("data-*/log*")):
        give_up("the newcomer was not caught before its first batch")
    site.until(lambda: " of 4 machines up" in site.cli("status", at="abc").stdout, "the newcomer is not listed")
    # Time for the others to log that roster.
    time.sleep(2)


def empty_once_it_is_a_member(site, home):
    site.start("d")
    site.until(lambda: "4 of 4 machines up" in site.cli("status").stdout, "the newcomer was not admitted")
    site.until_well(seconds=90)
    site.kill("d")
    (home / "identity").unlink()
    for folder in [*home.glob("data-*"), f"{site.dir}/computer-d/second-disk"]:
        shutil.rmtree(folder)


with Site("abcd", watermarks=True) as site:
    site.found("abc")
    site.put(KEY, "saved", at="abc")
    (empty_once_it_is_a_member if MODE == "emptied" else kill_before_its_first_batch)(site, Path(site.dir, "d"))
    site.kill(*"abc")
    site.reboot(*"abcd")
    for machine in "abcd":
        site.start(machine)
    value = site.get(KEY, seconds=30)
    print(site.cli("status").stdout)
    judge(value != "saved", f"with all four machines back, a lookup gave {value!r}")
