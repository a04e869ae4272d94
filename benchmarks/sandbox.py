#!/usr/bin/env python3
"""Times builds of the command `true` on two local clusters, one with the sandbox and one without, in alternation.

The exit status is 1 if the sandbox adds more than the goal to the median of a round.
"""

import argparse
import json
import statistics
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from landing import MERGEQ, create_remote, format_commit, run_command

GOAL_MS = 100
SANDBOX_TYPES = ("none", "bubblewrap")


def time_build(cluster: Path, name: str) -> int:
    """Lands one change, and returns the time in milliseconds for which its first build held a slot."""
    commit = format_commit(name, "refs/heads/main^0", {f"m0/{name}": "text\n"})
    run_command("git", "-C", cluster.with_suffix(".git"), "fast-import", "--quiet", input_text=commit)
    output = run_command(MERGEQ, "submit", "--config", cluster / "client.yaml", "--ref", name, "--wait", "--json")
    build = json.loads(output)["builds"][0]
    return int(build["finished_at_ms"] - build["funded_at_ms"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--builds", type=int, default=15, help="builds per round and cluster")
    options = parser.parse_args()
    overheads_ms = []
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        clusters = [Path(directory, sandbox_type) for sandbox_type in SANDBOX_TYPES]
        for cluster in clusters:
            remote = cluster.with_suffix(".git")
            create_remote(remote, 100, 1)
            stack.callback(run_command, MERGEQ, "cluster", "down", "--data-dir", cluster)
            flags = ["--coordinators=1", "--workers=1", "--build-command=true", "--sandbox", cluster.name]
            run_command(MERGEQ, "cluster", "up", "--data-dir", cluster, "--repository", remote, *flags)
        for round_index in range(options.rounds):
            pairs = [[time_build(cluster, f"r{round_index}-{index}") for cluster in clusters] for index in range(options.builds)]
            medians_ms = []
            for sandbox_type, durations_ms in zip(SANDBOX_TYPES, zip(*pairs)):
                medians_ms.append(statistics.median(durations_ms))
                print(f"{sandbox_type}: median {medians_ms[-1]} ms, maximum {max(durations_ms)} ms")
            overheads_ms.append(medians_ms[1] - medians_ms[0])
            print(f"the sandbox adds {overheads_ms[-1]} ms")
    return int(max(overheads_ms) > GOAL_MS)


if __name__ == "__main__":
    sys.exit(main())
