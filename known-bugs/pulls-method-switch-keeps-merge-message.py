#!/usr/bin/env python3
"""A pull request that is pending during 'connect --merge-method squash' lands squashed with a merge's message, without its description.

With --control, it is labelled after that command.
"""
from lib.ci_support import *

DESCRIPTION = "Fixes the rounding of totals."
with CiFixture() as host:
    ci = PollingCi(host, duration_s=0)
    host.start_ci_cluster()
    host.require_mergeq("pause")
    number = host.open_pull_request("feature", {"feature.txt": "text\n"}, description=DESCRIPTION)
    if not IS_CONTROL:
        host.approve_and_label(number)
        host.wait_for_status(number, "^pending: Queued")
    host.require_mergeq(*host.format_reconnect("--merge-method", "squash"))
    if IS_CONTROL:
        host.approve_and_label(number)
    host.require_mergeq("resume")
    require_condition(lambda: host.get_pull_request(number)["merged"], f"pull request {number} did not land")
    parents, message = ci.read_git("log", "-1", "--format=%P%n%B", "main").split("\n", 1)
    print(f"{len(parents.split())} parents\n{message}")
    is_consistent = DESCRIPTION in message if len(parents.split()) == 1 else message.startswith("Merge pull request")
    expected = "the message of its merge method"
    sys.exit(report_result(expected, expected if is_consistent else "a squashed commit with the message of a merge"))
