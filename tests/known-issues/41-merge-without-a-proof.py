"""A merge keeps a value that was set back, since nothing shows that its backup is later. Here the upgrade is not finalized.
The control has the same recovery and merge in format 9.
"""

# fails always: unfinalized
# passes: control

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).parent / "fixed/41-merge-keeps-a-value-that-was-set-back.py"))
