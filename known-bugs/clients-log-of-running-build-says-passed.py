#!/usr/bin/env python3
"""A build has a fast job that passes and a slow one that fails. `mergeq logs --build ID --follow` must not end with `passed`.

With --control, the slow job is the only one.
"""
import json
import sys
import time

from lib.builds_support import BASE_PORT, CONTROL
from lib.git_fixture import Fixture, report_result

JOBS = [{"name": "lint", "command": "true"}] * (not CONTROL) + [{"name": "test", "command": "sleep 15; false"}]

with Fixture({".mergeq/jobs.yaml": json.dumps({"format": "mergeq-jobs/1", "jobs": JOBS})}) as fixture:
    fixture.start_cluster("true", "--base-port", BASE_PORT, "--workers", "1")
    fixture.push_branch("change", {"file": "text\n"})
    fixture.submit_branch("change")
    while not (builds := fixture.get_change("change")["builds"]):
        time.sleep(0.2)
    log = fixture.run_mergeq("logs", "--build", builds[0]["id"], "--follow").stdout
    sys.exit(report_result(["failed"], [result for result in ("passed", "failed") if f"mergeq: {result}" in log]))
