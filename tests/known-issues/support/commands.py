"""Running the program's commands, which a crowded computer can make late."""

import subprocess
from typing import Any

from patience import eventually
from verdict import fail

REFUSED, UNKNOWN = 3, 4
Done = subprocess.CompletedProcess[str]


def until_answered(command: list[str], **options: Any) -> Done:
    """Repeats a command while it is refused, which has changed nothing. Returns its last run."""
    return eventually(lambda: run(command, **options), lambda done: done.returncode != REFUSED)


def run(command: list[str], check: bool = False, **options: Any) -> Done:
    """With `check`, the command is part of the set-up. The case fails if it does not succeed."""
    if not check:
        return subprocess.run(command, capture_output=True, text=True, **options)
    done = until_answered(command, **options)
    if done.returncode in (REFUSED, UNKNOWN):
        fail(f"`{command[1]}` exited with {done.returncode}: {done.stderr}")
    if done.returncode:
        raise RuntimeError(f"`{' '.join(command)[:300]}` exited with {done.returncode}: {done.stderr}")
    return done


class Commands:
    """The two ways to run what `command` returns."""

    def command(self, *words: object, at: Any = None) -> list[str]:
        raise NotImplementedError

    def cli(self, *words: object, at: Any = None, **options: Any) -> Done:
        """Runs a command once, unless `check` is given."""
        return run(self.command(*words, at=at), **options)

    def ask(self, *words: object, at: Any = None, **options: Any) -> Done:
        """Runs a command whose answer is to be judged, and not how soon that comes."""
        return until_answered(self.command(*words, at=at), **options)
