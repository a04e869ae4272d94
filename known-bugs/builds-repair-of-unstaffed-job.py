#!/usr/bin/env python3
"""A required job has a misspelled label, which no worker has. The change that removes the label must land.

With --control, the label is the workers' own.
"""
import json
import sys

from lib.builds_support import BASE_PORT, CONTROL
from lib.git_fixture import Fixture, report_result


def create_jobs_file(labels: list[str]) -> dict[str, str]:
    jobs = [{"name": "test", "command": "true", "labels": labels}]
    return {".mergeq/jobs.yaml": json.dumps({"format": "mergeq-jobs/1", "jobs": jobs})}


with Fixture(create_jobs_file(["default" if CONTROL else "defualt"])) as fixture:
    fixture.start_cluster("true", "--base-port", BASE_PORT, default_sandbox=True)
    fixture.push_branch("repair", create_jobs_file([]))
    fixture.submit_branch("repair")
    sys.exit(report_result(["landed"], fixture.wait_for_states(["repair"], 20)))
