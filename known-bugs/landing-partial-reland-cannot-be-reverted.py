#!/usr/bin/env python3
"""`mergeq revert` calls a change reverted after a revert of its revert, if that has omitted one file of the change.

With --control, the revert of the revert is exact.
"""
import sys

from lib.access_support import (
    IS_CONTROL,
    Cluster,
    Repository,
    report_result,
    require_landing,
)

with Cluster(25800) as cluster:
    repository = Repository(cluster.directory, "main", {"README": "text\n"})
    admin = cluster.start("--coordinators", "1", "--workers", "1", "--repository", repository.remote, "--build-command", "true")
    repository.push_branch("cache", {"cache.py": "breaks checkout\n", "test_cache.py": "is flaky\n"})
    require_landing(admin, "cache")
    for branch in ("undo", "redo"):
        repository.run_git("fetch", "origin")
        repository.run_git("checkout", "--detach", "origin/main")
        repository.run_git("revert", "--no-edit", "HEAD")
        if branch == "redo" and not IS_CONTROL:
            repository.run_git("rm", "test_cache.py")
            repository.run_git("commit", "--amend", "--no-edit")
        repository.run_git("push", "origin", f"HEAD:refs/heads/{branch}")
        require_landing(admin, branch)
    result = cluster.run_mergeq("revert", "cache", "--wait")
    if result.returncode > 1:
        raise RuntimeError(f"revert exited with status {result.returncode}: {result.stderr}")
    is_reverted = "cache.py" not in repository.list_files()
    sys.exit(report_result("cache is reverted", "cache is reverted" if is_reverted else f"cache.py stays; {result.stderr.strip()}"))
