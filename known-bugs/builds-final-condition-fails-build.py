#!/usr/bin/env python3
"""The command ends with `[ -f extra.sh ] && sh extra.sh`, the example of builds.md for what is no failure. A change that deletes extra.sh must land.

With --control, `true` follows that statement.
"""
import sys

from lib.builds_support import BASE_PORT, CONTROL
from lib.git_fixture import Fixture, report_result

COMMAND = "sh unit.sh; [ -f extra.sh ] && sh extra.sh" + ("; true" if CONTROL else "")

with Fixture({"unit.sh": "exit 0\n", "extra.sh": "exit 0\n"}) as fixture:
    fixture.start_cluster(COMMAND, "--base-port", BASE_PORT, default_sandbox=True)
    fixture.run_git("rm", "extra.sh")
    fixture.push_branch("cleanup", {})
    fixture.submit_branch("cleanup")
    sys.exit(report_result(["landed"], fixture.wait_for_states(["cleanup"], 120)))
