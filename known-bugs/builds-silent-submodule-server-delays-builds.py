#!/usr/bin/env python3
"""The worker already has the submodule's commit, and the submodule's server stops answering. Three unrelated changes must land within 60 s.

With --control, the server keeps answering.
"""
import os
import signal
import sys
import time

from lib.builds_support import BASE_PORT, CONTROL, SubmoduleServer
from lib.git_fixture import Fixture, create_targets_file, report_result

NAMES = ["a", "b", "c"]

with Fixture(create_targets_file(**{name: [name] for name in NAMES})) as fixture, SubmoduleServer(fixture, int(BASE_PORT) + 90) as server:
    server.push_new_version("library")
    fixture.run_git("push", "origin", "library:main")
    fixture.run_git("checkout", "-B", "main", "library")
    fixture.start_cluster("true", "--base-port", BASE_PORT, "--workers", "1")
    for name in ["first", *NAMES]:
        fixture.push_branch(name, {f"{name}/file": "1\n"})
    fixture.submit_branch("first")
    assert fixture.wait_for_states(["first"], 90) == ["landed"]
    if not CONTROL:
        os.killpg(server.process.pid, signal.SIGSTOP)
    start_s = time.monotonic()
    for name in NAMES:
        fixture.submit_branch(name)
    states = fixture.wait_for_states(NAMES, int(os.environ.get("TIMEOUT_S", "60")))
    print(f"{time.monotonic() - start_s:.0f} s after the submissions")
    sys.exit(report_result(["landed"] * len(NAMES), states))
