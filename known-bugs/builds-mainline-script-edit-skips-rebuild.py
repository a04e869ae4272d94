#!/usr/bin/env python3
"""The job reads its script with `git show "$MERGEQ_MAINLINE_COMMIT:ci.sh"`, as builds.md describes. `stricter` adds a check to that script.

`violation` is queued behind it and fails that check, so it must not land. With --control, the job runs the script of the checkout.
"""
import json
import sys
import time

from lib.git_support import CONTROL, Queue, report_result

SOURCE = "cat ci.sh" if CONTROL else 'git show "$MERGEQ_MAINLINE_COMMIT:ci.sh"'

with Queue({"ci.sh": "true\n"}) as queue:
    gate = f'while [ -f "{queue.directory}/gates/$MERGEQ_CHANGE_ID" ]; do sleep 0.2; done'
    jobs = [{"name": "unit", "command": f"{gate}; {SOURCE} | sh -e"}]
    queue.commit_files({".mergeq/jobs.yaml": json.dumps({"format": "mergeq-jobs/1", "jobs": jobs})}, "Require the job")
    queue.run_git("push", "origin", "main")
    queue.start(17500)
    queue.push_branch("stricter", {"ci.sh": "test ! -e forbidden\n"})
    queue.push_branch("violation", {"forbidden": "1\n"})
    queue.close_gate("stricter")
    queue.submit_branch("stricter")
    queue.submit_branch("violation")
    time.sleep(10)
    queue.open_gate("stricter")
    states = queue.wait_for_states(["stricter", "violation"], 90)
    print("mainline:", queue.read_mainline())
    sys.exit(report_result(["landed", "failed:build_failed"], states))
