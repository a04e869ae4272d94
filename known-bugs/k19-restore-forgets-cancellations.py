#!/usr/bin/env python3
"""A change is cancelled after a backup, which is then restored. It must stay cancelled. With --control, the backup follows the cancellation."""
import sys

from lib.builds_support import require_mergeq
from lib.git_support import CONTROL, Queue, report_result

with Queue({"README": "1\n"}) as queue:
    queue.start(16000)
    backup_file = f"{queue.directory}/queue.zip"
    require_mergeq(queue, "pause", "--reason", "keeps the change pending")
    queue.push_branch("work", {"work": "1\n"})
    queue.submit_branch("work")
    commands = [("backup", backup_file), ("cancel", "work")]
    for arguments in reversed(commands) if CONTROL else commands:
        require_mergeq(queue, *arguments)
    require_mergeq(queue, "cluster", "down", "--data-dir", queue.cluster)
    require_mergeq(queue, "restore", backup_file, "--data-dir", queue.cluster)
    require_mergeq(queue, "cluster", "up", "--data-dir", queue.cluster)
    sys.exit(report_result("cancelled", queue.get_change("work")["state"]))
