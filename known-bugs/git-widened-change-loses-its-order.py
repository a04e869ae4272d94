#!/usr/bin/env python3
"""Two pending changes each add one link of a chain, and a later one breaks its destination. The later one must fail."""
import subprocess
import sys

from lib.git_fixture import create_targets_file, report_result
from lib.git_support import CONTROL, Queue

TEST_APP = "test ! -e app/config || grep -qx valid app/config"
FILES = {"app/main.sh": "true\n", "lib/config": "valid\n", "shared/config": "valid\n"}


def push_link(queue: Queue, branch: str, path: str, destination: str) -> None:
    queue.run_git("checkout", "-B", branch, "main")
    subprocess.run(["ln", "-sf", destination, path], cwd=queue.clone, check=True)
    queue.commit_and_push(branch, f"Link {path}")


with Queue({**FILES, **create_targets_file(app=["app"], lib=["lib"], shared=["shared"])}) as queue:
    queue.start(32360, f'if grep -qxF -e app -e "*" "$MERGEQ_TARGETS_FILE"; then {TEST_APP}; fi')
    push_link(queue, "app-link", "app/config", "../lib/config")
    push_link(queue, "lib-link", "lib/config", "../shared/config")
    queue.push_branch("edit", {"shared/config": "broken\n"})
    queue.close_gate("app-link")
    queue.close_gate("lib-link")
    queue.submit_branch("app-link")
    if not CONTROL:
        queue.submit_branch("lib-link")
    queue.open_gate("app-link")
    queue.wait_for_states(["app-link"], 60)
    if CONTROL:
        queue.submit_branch("lib-link")
    queue.submit_branch("edit")
    print("targets of edit:", queue.get_change("edit")["targets"])
    queue.open_gate("lib-link")
    states = queue.wait_for_states(["app-link", "lib-link", "edit"], 90)
    sys.exit(report_result(["landed", "landed", "failed:build_failed"], states))
