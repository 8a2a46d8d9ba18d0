"""Both files of the stamp are lost on the two machines that have a write. Each sets its store aside in `damaged/`,
and those are the only copies of the write. `status` advises accepting the loss, and does not mention them.

In the control, the stamp's mirror is sound, and nothing is set aside.
"""

# fails always
# passes: control

import sys
from pathlib import Path

from computers import Site
from verdict import judge

CONTROL, KEY = "control" in sys.argv, "7/1798761600000000/p"
with Site(watermarks=True) as site:
    site.found()
    site.kill("c")
    site.put(KEY, "saved")
    site.stop("a", "b")
    for stamp in Path(site.dir).glob("[ab]/data-*/stamp" + ("" if CONTROL else "*")):
        stamp.write_bytes(bytes(stamp.stat().st_size))
    site.start("a"), site.start("b"), site.start("c")
    ending = "All is well" if CONTROL else "--accept-loss"
    site.until(lambda: ending in site.cli("status").stdout, f"status never said {ending}")
    kept = list(Path(site.dir).glob("*/data-*/damaged/pages"))
    print(status := site.cli("status").stdout)
    is_hidden = kept and "damaged/" not in status
    judge(is_hidden, f"status mentions none of the {len(kept)} stores that were set aside", "status hides nothing")
