"""A merge keeps a value that was set back, since nothing shows that its backup is later. Here an earlier release has made the
backup. The control has the same recovery and merge, with a backup of this release.
"""

# fails always: previous
# passes: control

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).parent / "fixed/41-merge-keeps-a-value-that-was-set-back.py"))
