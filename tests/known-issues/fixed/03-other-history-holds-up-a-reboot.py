"""a and b are restored from images, vouched for, and run on. Then c returns with the history that they gave up, and
its replicas are kept out. When b reboots, it must not wait for entries that only c has applied.
"""

# passes

from computers import Site
from verdict import judge

KEY = "7/1798761600000000/p"
with Site(watermarks=True) as site:
    site.found()
    site.kill(*"abc")
    for machine in "ab":
        site.copy(machine, f"image-{machine}"), site.copy(f"computer-{machine}/second-disk", f"watermark-{machine}")
    for machine in "abc":
        site.start(machine)
    site.put(KEY, "other"), site.until_well()
    site.stop("c"), site.kill("a", "b"), site.reboot("a", "b")
    for machine in "ab":
        site.copy(f"image-{machine}", machine), site.restore_watermark(f"watermark-{machine}", machine)
        site.start(machine)
    for machine in "ab":
        site.until(lambda m=machine: site.cli("vouch", site.address[m], at=m).returncode in (0, 1), "vouch failed")
    site.put(KEY, "saved", at="ab")
    site.start("c")
    site.until(lambda: "history" in site.cli("status", at="a").stdout, "status never spoke of another history")
    site.kill("b"), site.reboot("b"), site.start("b")
    value = site.get(KEY, at="ab", seconds=15)
    judge(value != "saved", f"with all three machines up and two of them serving before, the key read {value}")
