"""The whole cluster loses power after it has admitted a fourth machine, and all four return.

  listed    The power fails as soon as the roster lists the newcomer. They must serve with no operator.
  identity  The same, as soon as the newcomer has saved its identity.
  emptied   It had been a member, and has lost its identity, its data and its watermark. The others are a majority, and must serve
            the groups in which it had no seat. The other groups may refuse, but must not answer wrongly.
"""

# passes: listed
# passes: identity
# passes: emptied

import itertools
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from computers import Site
from verdict import give_up, judge

MODE, MICROS = sys.argv[1], 1_798_761_600_000_000
FIRST_KEY = f"7/{MICROS}/p"
# Four machines share eight groups of three.
SEATS_EACH = 6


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


def has_its_seats(site):
    status = json.loads(site.cli("status", "--json").stdout)
    seats = sum(site.address["d"] in group["replicas"] for group in status["group_details"] if group["group"])
    return seats == SEATS_EACH and status["groups_moving"] == 0


def import_elsewhere(site, depot):
    """Returns one of the keys, if the group that was drawn for them by lot is none of the newcomer's."""
    lines = "".join(f"{depot},{MICROS + n},p,{'x' * 1000}\n" for n in range(1100))
    key = f"{depot}/{MICROS + 500}/p"
    if site.cli("import", input=lines).returncode or (place := site.cli("locate", key, "--json")).returncode:
        return None
    return None if site.address["d"] in json.loads(place.stdout)["replicas"] else key


def empty_once_it_is_a_member(site, home):
    """Returns a key whose group has all its members left. The others rightly wait for a `vouch`."""
    site.start("d")
    site.until(lambda: "4 of 4 machines up" in site.cli("status").stdout, "the newcomer was not admitted")
    site.until(lambda: has_its_seats(site), "the newcomer did not get its seats", seconds=90)
    site.until(lambda: site.cli("hold", "balance", "1h").returncode == 0, "the balancing was not held")
    depots = itertools.count(8)
    key = site.if_lucky(lambda: import_elsewhere(site, next(depots)), "every import went to the newcomer")
    site.put(key, "saved")
    site.until_well(seconds=90)
    site.kill("d")
    (home / "identity").unlink()
    for folder in [*home.glob("data-*"), f"{site.dir}/computer-d/second-disk"]:
        shutil.rmtree(folder)
    return key


with Site("abcd", watermarks=True) as site:
    site.found("abc")
    key = FIRST_KEY
    site.put(key, "saved", at="abc")
    if MODE == "emptied":
        key = empty_once_it_is_a_member(site, Path(site.dir, "d"))
    else:
        kill_before_its_first_batch(site, Path(site.dir, "d"))
    site.kill(*"abc")
    site.reboot(*"abcd")
    for machine in "abcd":
        site.start(machine)
    value, first = site.get(key, seconds=30), site.get(FIRST_KEY, seconds=0)
    print(site.cli("status").stdout)
    judge(
        value != "saved" or first not in ("saved", "refused"),
        f"with all four machines back, a lookup gave {value!r}, and one of the first key {first!r}",
    )
