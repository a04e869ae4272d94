#!/usr/bin/env python3
"""A backup is restored while the old cluster runs, and the restored cluster cannot reach the remote. The old one must land nothing.

With --control, the restored cluster reaches the remote.
"""
import os
import sys

from lib.builds_support import require_mergeq
from lib.git_support import CONTROL, Queue, report_result

with Queue({"README": "1\n"}) as old, Queue({"README": "1\n"}) as restored:
    old.start(16000)
    backup_file = f"{old.directory}/queue.zip"
    require_mergeq(old, "pause", "--reason", "keeps the change pending")
    for name in ("work", "probe"):
        old.push_branch(name, {name: "1\n"}, base=old.default_branch)
        old.submit_branch(name)
    require_mergeq(old, "backup", backup_file)

    remote_link = f"{restored.directory}/link.git"
    os.symlink(old.remote, remote_link)
    restored.remote = remote_link
    os.environ["BASE_PORT"] = str(int(os.environ.get("BASE_PORT", "16000")) + 10)
    restored.start(16010)
    require_mergeq(restored, "cluster", "down", "--data-dir", restored.cluster)
    require_mergeq(restored, "restore", backup_file, "--data-dir", restored.cluster)
    if not CONTROL:
        os.remove(remote_link)
    require_mergeq(restored, "cluster", "up", "--data-dir", restored.cluster)
    if CONTROL:
        # A cancellation succeeds only after the claim of the fence.
        require_mergeq(restored, "cancel", "probe")

    require_mergeq(old, "resume")
    sys.exit(report_result(["pending"], old.wait_for_states(["work"], 20)))
