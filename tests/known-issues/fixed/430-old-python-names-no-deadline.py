"""A put that a Python client without deadlines has given up must not land after a later one."""

# passes: python
# passes: bare

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).parent.parent / "430-old-gateway-ignores-deadlines.py"))
