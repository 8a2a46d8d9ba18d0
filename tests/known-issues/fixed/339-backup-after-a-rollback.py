"""All machines go back to images, so a backup has the only copy of a write. `backup` must not advise discarding it."""

# passes

from computers import Site
from verdict import fail, give_up, judge

with Site(watermarks=True) as site:
    place = f"{site.dir}/backup"
    site.found()
    site.stop(*"abc")
    for machine in "abc":
        site.copy(machine, f"image-{machine}")
        site.copy(f"computer-{machine}/second-disk", f"watermark-{machine}")
        site.start(machine)
    site.until_well()
    site.put("parcel", "confirmed")
    if site.cli("backup", place).returncode:
        fail("the backup failed")
    site.kill(*"abc"), site.reboot(*"abc")
    for machine in "abc":
        site.copy(f"image-{machine}", machine)
        site.restore_watermark(f"watermark-{machine}", machine)
        site.start(machine)
    site.until_well()
    if site.get("parcel", seconds=10) != "absent":
        give_up("the cluster did not go back")
    done = site.cli("backup", place, "--incremental")
    judge(not done.returncode or "Discard" in done.stderr or "Keep it" not in done.stderr, f"`backup` said: {done.stderr}")
