"""Three zones have four machines each, and a fourth has one, whose disk could hold a copy of everything.
A zone of four dies. Three zones are left, so none may hold a majority of any group.

In the control, the fourth zone has two machines.
"""

# fails always: large
# passes: large pair

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).parent / "fixed/70-small-disk-in-a-small-zone.py"))
