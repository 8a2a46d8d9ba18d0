"""How a case ends, and the program that runs one: verdict.py SCRIPT [ARGUMENT...]

A verdict is an exception, and only this program turns it into an exit code. So nothing else that ends a script, such as
a syntax error or `sys.exit(1)`, can be taken for a verdict.
"""

import os
import runpy
import sys
import threading
import traceback

KEPT, BROKEN, NOT_SET_UP, CRASHED, STUCK = 70, 71, 72, 73, 74
dead_threads = []


class Verdict(BaseException):
    """It is not an `Exception`, so that a script's own handlers let it through."""

    def __init__(self, code, finding):
        super().__init__(finding)
        self.code = code


def judge(is_broken, finding, otherwise=None):
    """Ends the case, and says whether the promise was broken. `otherwise` is the finding if it was kept."""
    # A thread that died may have been the load or the fault, and the finding would then mean nothing.
    if dead_threads:
        raise RuntimeError(f"a thread died of {dead_threads[0].exc_value!r}")
    raise Verdict(BROKEN, finding) if is_broken else Verdict(KEPT, otherwise or finding)


def give_up(reason):
    """Ends a case whose fault needs luck, such as a placement or a race, and has not had it. It has shown nothing, and is run again."""
    raise Verdict(NOT_SET_UP, reason)


def fail(reason):
    """Ends a case on whose way the store has not done what it must. That is a broken promise too, so the case is not run again."""
    raise Verdict(STUCK, reason)


def note_death(death):
    dead_threads.append(death)
    threading.__excepthook__(death)


def main():
    # The script imports this file under its own name, which makes another class of verdicts than this module's.
    import verdict

    threading.excepthook = verdict.note_death
    sys.argv.pop(0)
    code = CRASHED
    try:
        runpy.run_path(sys.argv[0], run_name="__main__")
        print("The script ended without a verdict.")
    except verdict.Verdict as end:
        print(end)
        code = end.code
    except BaseException:
        traceback.print_exc()
    sys.stdout.flush()
    os._exit(code)  # Without waiting for the script's threads.


if __name__ == "__main__":
    main()
