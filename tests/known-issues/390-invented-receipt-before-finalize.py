"""Before `upgrade finalize` receipts have no tags, so an invented one raises the alarm of a rollback."""

# fails always: unfinalized
# passes: unfinalized control

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).parent / "fixed/390-callers-word-raises-an-alarm.py"))
