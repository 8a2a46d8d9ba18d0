"""An export is opened in a spreadsheet and saved unedited. `import` exits with 0, merges parcels and changes values.

The cells are changed as LibreOffice 7.4 changes them. With the argument `soffice`, that program does it itself.
"""

# passes

import csv
import subprocess
import sys
from pathlib import Path

from partitions import Site
from verdict import judge

RECORDS = {"00123": "a", "123": "b", "1Z9": "c", "1Z9 ": "d", "P": "340434161094000001", "Q": "+4930123"}
SAVED_AS = {"00123": "123", "340434161094000001": "3.40434161094E+017", "+4930123": "4930123"}

with Site() as site:
    site.found(3)
    for parcel, value in RECORDS.items():
        site.cli("put", f"17/2027-01-01T08:00:00Z/{parcel}", value, check=True)
    before, export, saved = site.ask("scan").stdout, Path(site.dir, "day.csv"), Path(site.dir, "saved/day.csv")
    export.write_text(site.cli("scan", "--csv", check=True).stdout)
    saved.parent.mkdir()
    if "soffice" in sys.argv:
        subprocess.run(["soffice", "--headless", "--convert-to", "csv", "--outdir", saved.parent, export], check=True)
    else:
        with export.open() as source, saved.open("w") as sink:
            csv.writer(sink).writerows([SAVED_AS.get(cell, cell) for cell in row] for row in csv.reader(source))
    site.cli("delete", "--from", 17, "--to", 18, "--yes", check=True)
    code = site.cli("import", export if "control" in sys.argv else saved).returncode
    after = site.cli("scan", check=True).stdout
    judge(code == 0 and after != before, f"import exited with {code}, and 6 records became these:\n{after}")
