"""A recovery salvages more leaves than the roster can list, which long keys bring about soon. A merge then keeps a value that
was set back. The control has the same recovery and merge, with few leaves.
"""

# fails always: large
# passes: control

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).parent / "fixed/41-merge-keeps-a-value-that-was-set-back.py"))
