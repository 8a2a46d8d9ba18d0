"""`import` takes any `--time-format` that ends in Z for UTC, so German MEZ and MESZ override `--time-zone`. It ignores a literal UTC
that is not at the end, and a month that is read twice in two spellings. Each such scan is stored under a wrong key.

The control has the same times, in formats without those.
"""

# passes

import sys

from partitions import Site
from verdict import judge

MEANT = "2026-07-09T10:05:00Z"
CASES = [
    ("09.07.2026 12:05 MESZ", "%d.%m.%Y %H:%M MESZ"),
    ("Thu Jul 09 10:05:00 UTC 2026", "%a %b %d %T UTC %Y"),
    ("2026-07-09T10:05:00+00:00", "%FT%T+00:00"),
    ("09 Jul 2026 12:05", "%d %b %Y %H:%m"),
    ("07/09/26 12:05", "%D %H:%m"),
]
CONTROLS = [("09.07.2026 12:05 CEST", "%d.%m.%Y %H:%M CEST"), ("2026-07-09T10:05:00Z", "%FT%TZ")]
with Site() as site:
    site.found(1)
    wrong = []
    for depot, (text, form) in enumerate(CONTROLS if "control" in sys.argv else CASES, 1):
        lines = f"depot,time,parcel,value\n{depot},{text},p,v\n"
        site.cli("import", "--time-format", form, "--time-zone", "Europe/Berlin", input=lines)
        stored = site.ask("scan", "--from", depot, "--to", depot + 1).stdout
        if stored and MEANT not in stored:
            wrong.append(f"`{text}` as {stored.split('/')[1]}")
    judge(wrong, f"it stored {', '.join(wrong)}", "each time was read as it was meant, or refused")
