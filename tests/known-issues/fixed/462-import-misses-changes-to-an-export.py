"""An export is changed and imported. A value is emptied beside its hexadecimal form, and a spreadsheet rewrites a date with a
weekday. Each import must store what was meant, or be refused.

The control empties a plain value, and has a date without a weekday.
"""

# passes
# passes: control

import sys

from partitions import Site
from verdict import judge

KEY = "7/2026-01-01T00:00:00Z/p"
NUMBER, DATE = ("7x", "Jan 5 2026") if "control" in sys.argv else ("007", "Mon Jan 5 2026")
with Site() as site:
    site.found(1)
    wrong = []
    # LibreOffice saves the date like this.
    for value, changed, meant in [(NUMBER, "", ""), (DATE, "01/05/26", DATE)]:
        site.ask("put", KEY, value)
        done = site.cli("import", input=site.ask("scan", "--csv").stdout.replace(f",{value},", f",{changed},"))
        stored = site.ask("get", KEY).stdout.strip()
        if done.returncode == 0 and stored != meant:
            wrong.append(f"{stored!r} for {meant!r}")
    judge(wrong, f"the cluster has {' and '.join(wrong)}", "each change was obeyed or refused")
