"""A scan is corrected after one increment of a backup, and expires before the next. The backup keeps its first value."""

# fails always

from computers import Site
from verdict import give_up, judge

KEY = "7/2001-01-01T00:00:00Z/p"
with Site() as site:
    place = f"{site.dir}/backup"

    def must(*words):
        if (done := site.cli(*words)).returncode:
            give_up(done.stderr)

    site.found()
    site.put(KEY, "first")
    must("backup", place)
    site.put(KEY, "corrected")
    must("set", "retention", "1h", "--depots", "7", "--yes")
    site.until(lambda: site.get(KEY) == "absent", "the scan did not expire")
    must("backup", place, "--incremental")
    must("set", "retention", "off")

    def restored():
        must("restore", place)
        return site.get(KEY) in ("first", "corrected")

    site.until(restored, "the scan was not restored")
    value = site.get(KEY, seconds=10)
    judge(value == "first", f"the restored scan read {value}")
