#!/usr/bin/env python3
"""Tests the runner on made-up cases. Those that run a case need root, as the runner does."""

import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

RUN = Path(__file__).resolve().parent / "run"
SHOWS, HOLDS, GIVES_UP = 'judge(True, "broken")', 'judge(False, "kept")', 'give_up("not set up")'
CRASHES = {
    "an exception": "{}[1]",
    "a syntax error": "def",
    "a missing module": "import no_such_module",
    "an exit with 1": "sys.exit(1)",
    "an exit with a verdict's code": "sys.exit(71)",
    "no verdict": "pass",
    "a signal": "os.kill(os.getpid(), 9)",
    "a dead thread": f"thread = threading.Thread(target=lambda: 1 / 0); thread.start(); thread.join(); {SHOWS}",
}


class RunnerTest(unittest.TestCase):
    def setUp(self):
        # Not in $TMPDIR, which may be the /dev/shm that cases do not see.
        directory = tempfile.TemporaryDirectory(dir="/tmp")
        self.addCleanup(directory.cleanup)
        self.directory = Path(directory.name)

    def write_case(self, declarations, body, name="05-example.py"):
        imports = "import os, sys, threading, time\nfrom verdict import fail, give_up, judge"
        (self.directory / name).write_text(f"# {declarations}\n{imports}\n{body}\n")

    def assert_exit(self, code, *arguments, listed=(5,), says=""):
        entries = "".join(f"| [{bug}](bug.md) | It is wrong |\n" for bug in listed)
        limits = self.directory / "limits.md"
        limits.write_text(f"# Title\n\n## Known issues\n\n{entries}## Next\n\n| 99 | It is in another section |\n")
        places = ["--cases", self.directory, "--limits", limits, "--program", "/bin/true", "--python", sys.executable]
        places += ["--scenarios", self.directory / "scenarios"]
        done = subprocess.run([RUN, *places, *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.assertEqual(done.returncode, code, done.stdout)
        self.assertIn(says, done.stdout)
        return done.stdout


class Listing(RunnerTest):
    def test_a_case_needs_an_entry(self):
        self.write_case("fails always", SHOWS)
        self.assert_exit(0, "--list", says="05-example.py")
        self.assert_exit(1, "--list", listed=(), says="Bug 5 has a test")

    def test_an_entry_needs_a_case_or_a_reason(self):
        self.assert_exit(1, "--list", says="Bug 5 is among")
        (self.directory / "05-example.txt").write_text("No run can show it.\n")
        self.assert_exit(0, "--list")

    def test_a_script_of_the_simulator_counts_if_it_is_named_and_declared(self):
        (self.directory / "scenarios").mkdir()
        script = self.directory / "scenarios/known-05-example.txt"
        script.write_text("cluster\n# fails always\ncheck\n")
        self.assert_exit(0, "--list")
        self.assert_exit(1, "--list", listed=(), says="Bug 5 has a test")
        script.rename(script.with_name("example.txt"))
        self.assert_exit(1, "--list", listed=(), says="example.txt must have both")
        script.write_text("cluster\ncheck\n")
        self.assert_exit(1, "--list", says="known-05-example.txt must have both")

    def test_a_script_must_declare_a_failure(self):
        self.write_case("fails alway\n# passes: control", SHOWS)
        self.assert_exit(1, "--list", says="has no line")

    def test_an_unknown_bug_is_an_error(self):
        self.write_case("fails always", SHOWS)
        self.assert_exit(1, "--list", "6", says="no such case")


@unittest.skipUnless(os.geteuid() == 0, "needs root")
class Running(RunnerTest):
    def test_a_bug_that_always_shows_must_show(self):
        for body, code in (SHOWS, 0), (HOLDS, 1), (GIVES_UP, 1):
            with self.subTest(body):
                self.write_case("fails always", body)
                self.assert_exit(code)

    def test_a_bug_that_sometimes_shows_need_not(self):
        for body, code, words in (SHOWS, 0, "1 showed"), (HOLDS, 0, "missed: 05"), (GIVES_UP, 1, "FAILED: 05"):
            with self.subTest(body):
                self.write_case("fails sometimes", body)
                self.assert_exit(code, says=words)

    def test_a_crash_is_not_taken_for_the_bug(self):
        for declaration in "fails always", "fails sometimes":
            for kind, body in CRASHES.items():
                with self.subTest(f"{declaration}, {kind}"):
                    self.write_case(declaration, body)
                    self.assert_exit(1, says="the script crashed")

    def test_a_case_that_was_not_set_up_is_reported_and_run_again(self):
        flag = str(self.directory / "flag")
        self.write_case("fails always", f"if os.path.exists({flag!r}): {SHOWS}\nopen({flag!r}, 'w')\n{GIVES_UP}")
        self.assert_exit(0, says="retried: 05-example.py - the fault could not be set up: not set up")

    def test_a_wait_that_the_store_outlasts_fails_the_case_at_once(self):
        (self.directory / "fixed").mkdir()
        flag = str(self.directory / "flag")
        wait = f"from nodes import Nodes\nwas_run = os.path.exists({flag!r})\nopen({flag!r}, 'w')\nNodes(0).until(lambda: was_run, 'not served')"
        self.write_case("passes", f"{wait}\n{HOLDS}", name="fixed/05-example.py")
        self.assert_exit(1, listed=(), says="FAILED: 05-example.py - the store failed on the way to the fault: not served")

    def test_a_case_that_crashed_or_hung_is_not_run_again(self):
        for number, fault in enumerate(["1 / 0", "time.sleep(600)"]):
            with self.subTest(fault):
                flag = str(self.directory / f"flag{number}")
                self.write_case("fails always", f"if os.path.exists({flag!r}): {SHOWS}\nopen({flag!r}, 'w')\n{fault}")
                self.assert_exit(1, "--time-limit", "3", says="the script crashed")

    def test_a_case_that_hangs_is_stopped(self):
        self.write_case("fails always", f"time.sleep(600); {SHOWS}")
        self.assert_exit(1, "--time-limit", "1", says="stopped after 1 s")

    def test_a_control_gets_its_arguments_and_must_pass(self):
        self.write_case("fails always\n# passes: a control", 'judge(sys.argv[1:] != ["a", "control"], "")')
        self.assert_exit(0, "--controls", says="1 passed")
        self.write_case("fails always\n# passes: a control", SHOWS)
        self.assert_exit(1, "--controls")

    def test_the_case_of_a_fixed_bug_needs_no_entry_and_must_pass(self):
        (self.directory / "fixed").mkdir()
        self.write_case("passes", HOLDS, name="fixed/05-example.py")
        self.assert_exit(0, listed=(), says="1 passed")
        self.write_case("passes", SHOWS, name="fixed/05-example.py")
        self.assert_exit(1, listed=(), says="FAILED: 05-example.py")
        self.write_case("fails sometimes", SHOWS, name="fixed/05-example.py")
        self.assert_exit(1, listed=(), says="no line `# fails`")

    def test_one_bug_can_be_chosen(self):
        self.write_case("fails always", SHOWS)
        self.write_case("fails always", HOLDS, name="50-fixed.py")
        self.assert_exit(0, "5", listed=(5, 50))
        self.assert_exit(1, listed=(5, 50), says="FAILED: 50-fixed.py")

    def test_a_case_has_a_network_and_memory_of_its_own(self):
        is_shared = f'os.readlink("/proc/self/ns/net") == {os.readlink("/proc/self/ns/net")!r}'
        is_shared += f' or os.stat("/dev/shm").st_dev == {os.stat("/dev/shm").st_dev}'
        self.write_case("fails always", f'judge(not ({is_shared}), "")')
        self.assert_exit(0)


if __name__ == "__main__":
    unittest.main()
