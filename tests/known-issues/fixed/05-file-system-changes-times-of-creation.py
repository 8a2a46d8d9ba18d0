"""After a power cut, the watermarks' file system reports other times of creation, as Btrfs does on older kernels. All the machines
return, so they must serve with no operator. An overlay stands in for that file system, and a copy for the change of the time.
"""

# passes

import os
import subprocess
import time

from computers import Site
from verdict import judge


class SiteOnOverlays(Site):
    def __enter__(self):
        self.overlays = [f"{self.dir}/computer-{machine}/second-disk" for machine in self.address]
        for overlay in self.overlays:
            layers = {name: f"{overlay}-{name}" for name in ("lowerdir", "upperdir", "workdir")}
            for path in (overlay, *layers.values()):
                os.makedirs(path)
            options = ",".join(f"{name}={path}" for name, path in layers.items())
            subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", overlay], check=True)
        return self

    def __exit__(self, *_):
        self.kill(*self.running)
        subprocess.run(["umount", *self.overlays], check=True)
        super().__exit__()


KEY = "7/1798761600000000/p"
with SiteOnOverlays(watermarks=True) as site:
    site.found()
    site.put(KEY, "saved")
    time.sleep(1)
    site.kill(*"abc"), site.reboot(*"abc")
    for overlay in site.overlays:
        subprocess.run("cp -a *.watermark copy && mv copy *.watermark", shell=True, cwd=overlay, check=True)
    for machine in "abc":
        site.start(machine)
    value = site.get(KEY, seconds=15)
    judge(value != "saved", f"after the power cut, the key read {value}")
