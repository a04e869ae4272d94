#!/usr/bin/env python3
"""A valid change's test is flaky, and happens to fail in its builds b1 to b40, but in no check. The change must land.

With --control, only b1 fails.
"""
import sys

from lib.git_support import CONTROL, Queue, report_result

LAST_FLAKY_BUILD = 1 if CONTROL else 40

with Queue({"README": "1\n"}) as queue:
    queue.start(16000, f'test -z "$MERGEQ_CHANGE_ID" || test "${{MERGEQ_BUILD_ID#b}}" -gt {LAST_FLAKY_BUILD}')
    queue.push_branch("valid", {"work": "1\n"})
    queue.submit_branch("valid")
    sys.exit(report_result(["landed"], queue.wait_for_states(["valid"], 120)))
