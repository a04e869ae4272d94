#!/usr/bin/env python3
"""After a backup, `leak` lands, `work` starts from it, and a force-push removes it. The backup is restored, and `work` is submitted.

The branch must be refused, or land without the removed file. With --control, the backup follows the force-push.
"""
import sys

from lib.git_support import CONTROL, Queue, report_result


def require_command(queue, *arguments):
    result = queue.run_mergeq(*arguments)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with status {result.returncode}: {result.stderr}")


with Queue({"README": "1\n"}) as queue:
    queue.start(16000)
    backup_file = f"{queue.directory}/queue.zip"
    if not CONTROL:
        require_command(queue, "backup", backup_file)
    queue.push_branch("leak", {"secret": "1\n"})
    queue.require_landing("leak")
    queue.update_mainline()
    queue.push_branch("work", {"work": "1\n"})
    queue.run_git("push", "--force", "origin", "main^:main")
    if CONTROL:
        require_command(queue, "backup", backup_file)
    require_command(queue, "cluster", "down", "--data-dir", queue.cluster)
    require_command(queue, "restore", backup_file, "--data-dir", queue.cluster)
    require_command(queue, "cluster", "up", "--data-dir", queue.cluster)
    require_command(queue, "resume")
    result = queue.run_mergeq("submit", "--ref", "work", "--id", "work")
    print(result.stderr if "force-push removed" in result.stderr else queue.wait_for_states(["work"], 120))
    sys.exit(report_result(False, "secret" in queue.read_mainline()))
