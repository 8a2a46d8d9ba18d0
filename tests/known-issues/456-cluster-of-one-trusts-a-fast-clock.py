"""A cluster of one machine cannot outvote the fast clock of the computer that restores it. In the control that clock is right."""

# fails always: alone
# passes: alone control

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).parent / "fixed/456-restoring-computers-clock.py"))
