"""Seven machines are in four zones, of 2, 2, 2 and 1. A zone of two dies and is repaired. Three zones are
left, all with room, so none may hold two members of a group.

In the control, the lone machine dies instead.
"""

# fails always: seven two
# passes: seven

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).parent / "fixed/70-repair-doubles-up-in-a-zone.py"))
