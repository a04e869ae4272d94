#!/usr/bin/env python3
"""A commit is pushed directly, `work` starts from it, and a force-push removes it. Then `work` is submitted.

The branch must be refused, or land without the removed file. With --control, `work` starts before that commit.
"""
import sys

from lib.git_support import CONTROL, Queue, report_result

with Queue({"README": "1\n"}) as queue:
    queue.start(16000)
    queue.commit_files({"secret": "1\n"}, "Add a secret")
    queue.run_git("push", "origin", "main")
    queue.push_branch("work", {"work": "1\n"}, base="main^" if CONTROL else "main")
    queue.run_git("push", "--force", "origin", "main^:main")
    if queue.run_mergeq("submit", "--ref", "work", "--id", "work").returncode == 0:
        queue.wait_for_states(["work"], 120)
    sys.exit(report_result(False, "secret" in queue.read_mainline()))
