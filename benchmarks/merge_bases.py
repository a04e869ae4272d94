#!/usr/bin/env python3
"""Times the submission of a branch that has many merge bases, and of its child once that branch has landed.

The branch merges topics that the mainline has merged too. A wrong number of merge bases or a wrong landed diff is an error.
"""

import argparse
import itertools
import os
import random
import tempfile
import time
from pathlib import Path

from landing import MERGEQ, run_command

FIRST_COMMIT_TIME_S = 1_700_000_000
MESSAGE = "A line of the commit message.\n" * 20


def create_remote(remote: Path, commit_count: int, topic_count: int, seed: int) -> None:
    generator = random.Random(seed)
    times_s = itertools.count(FIRST_COMMIT_TIME_S)

    def format_commit(branch: str, path: str, parent_line: str = "") -> str:
        time_s = next(times_s)
        return (
            f"commit refs/heads/{branch}\ncommitter Ada <ada@example.com> {time_s} +0000\ndata {len(MESSAGE)}\n{MESSAGE}"
            f"{parent_line}M 100644 inline {path}\ndata <<END\n{time_s if path.startswith('m') else path}\nEND\n"
        )

    fork_indexes = set(generator.sample(range(1, commit_count), topic_count))
    commits = [format_commit("main", "README")]
    topics = []
    for index in range(1, commit_count):
        commits.append(format_commit("main", f"m{generator.randrange(50)}/f{int(generator.paretovariate(1))}"))
        if index in fork_indexes:
            topics.append(f"topic{index}")
            commits.append(format_commit(topics[-1], topics[-1], "from refs/heads/main\n"))
    commits.append(format_commit("parent", "parent", f"from refs/heads/{topics[-1]}\n"))
    for topic in generator.sample(topics, topic_count):
        commits += [format_commit(branch, topic, f"merge refs/heads/{topic}\n") for branch in ("main", "parent")]
    commits.append(format_commit("child", "child", "from refs/heads/parent\n"))
    commits.append(format_commit("warmup", "warmup", "from refs/heads/main\n"))
    run_command("git", "init", "--quiet", "--bare", "--initial-branch=main", remote)
    run_command("git", "-C", remote, "fast-import", "--quiet", input_text="".join(commits))
    base_count = len(run_command("git", "-C", remote, "merge-base", "--all", "main", "parent").split())
    if base_count != topic_count:
        raise AssertionError(f"expected {topic_count} merge bases, got {base_count}")


def land_branch(remote: Path, client_config: Path, branch: str) -> float:
    """Returns the duration of `mergeq submit` in seconds."""
    command = (MERGEQ, "submit", "--ref", branch, "--id", branch, "--json", "--config", client_config)
    started_at = time.monotonic()
    run_command(*command)
    duration_s = time.monotonic() - started_at
    run_command(*command, "--wait")
    paths = run_command("git", "-C", remote, "diff", "--name-only", "main^", "main").split()
    if paths != [branch]:
        raise AssertionError(f"change {branch} modified {paths}")
    return duration_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `mergeq cluster up`.")
    parser.add_argument("--commits", type=int, default=20_000)
    parser.add_argument("--merge-bases", type=int, default=53)
    parser.add_argument("--seed", type=int, default=1)
    options, cluster_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="mergeq-merge-bases-") as directory:
        remote, cluster = Path(directory, "remote.git"), Path(directory, "cluster")
        create_remote(remote, options.commits, options.merge_bases, options.seed)
        try:
            run_command(
                MERGEQ, "cluster", "up", "--data-dir", cluster, "--repository", remote, "--build-command=true", *cluster_options
            )
            durations_s = {name: land_branch(remote, cluster / "client.yaml", name) for name in ("warmup", "parent", "child")}
        finally:
            run_command(MERGEQ, "cluster", "down", "--data-dir", cluster)
    summary = ", ".join(f"{branch} {duration_s:.2f} s" for branch, duration_s in durations_s.items())
    print(f"{options.merge_bases} merge bases in {options.commits} commits: {summary} (load average {os.getloadavg()[0]:.1f})")


if __name__ == "__main__":
    main()
