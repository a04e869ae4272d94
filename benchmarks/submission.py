#!/usr/bin/env python3
"""Times branch submissions through the HTTP API of a local cluster, on a large repository, while changes land.

The targets form a tree of dependencies. A few of them get most edits, and every branch starts at the first mainline commit.
The exit status is 1 if p99 exceeds the goal. A change that lacks an expected target is an error.
"""

import argparse
import json
import math
import os
import random
import re
import sys
import tempfile
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from landing import (
    MERGEQ,
    create_remote,
    format_commit,
    print_progress,
    run_command,
    wait_until,
)

GOAL_MS = 1000
REQUEST_TIMEOUT_S = 300
TARGET_COUNT = 2000
DEPENDENTS_PER_TARGET = 8


def find_dependents(target: int) -> set[str]:
    first = target * DEPENDENTS_PER_TARGET + 1
    children = range(first, min(first + DEPENDENTS_PER_TARGET, TARGET_COUNT))
    return {f"m{target}"}.union(*map(find_dependents, children))


def create_branches(remote: Path, count: int, seed: int) -> list[set[str]]:
    """Adds the dependencies and the branches to `remote`, and returns the targets that each branch affects."""
    graph = "format: mergeq-targets/1\ntargets:\n- {name: m0, paths: [m0]}\n" + "".join(
        f"- {{name: m{index}, paths: [m{index}], dependencies: [m{(index - 1) // DEPENDENTS_PER_TARGET}]}}\n"
        for index in range(1, TARGET_COUNT)
    )
    commits = [format_commit("main", "main^0", {".mergeq/targets.yaml": graph})]
    generator = random.Random(seed)
    ranked_targets = generator.sample(range(TARGET_COUNT), TARGET_COUNT)
    weights = [1 / (rank + 1) for rank in range(TARGET_COUNT)]
    expected_targets = []
    for index in range(count):
        edited = generator.choices(ranked_targets, weights, k=min(200, int(generator.paretovariate(1))))
        files = {f"m{target}/d0/b{index}-{number}": f"{index}\n" * 20 for number, target in enumerate(edited)}
        commits.append(format_commit(f"b{index}", "refs/heads/main", files))
        expected_targets.append(set().union(*map(find_dependents, edited)))
    run_command("git", "-C", remote, "fast-import", "--quiet", input_text="".join(commits))
    return expected_targets


def send_request(url: str, token: str, body: object = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    deadline = time.monotonic() + REQUEST_TIMEOUT_S
    while True:
        try:
            with opener.open(urllib.request.Request(url, data, {"Authorization": f"Bearer {token}"})) as response:
                return json.load(response)
        except urllib.error.HTTPError as error:
            failure = json.load(error)
            if failure["code"] not in ("in_progress", "unavailable") or time.monotonic() > deadline:
                raise RuntimeError(failure) from error
            if failure["code"] == "unavailable":
                print_progress(f"repeating a request: {failure['message']}")
                time.sleep(1)


def measure_submissions(client_config: str, expected_targets: list[set[str]], rate: float) -> list[float]:
    """Returns each submission's latency in milliseconds, from the time at which it was due."""
    urls = re.findall(r"http://[\w.:]+", client_config)
    token = re.findall(r"token: (\S+)", client_config)[0]
    wait_until(lambda: "commit" in send_request(f"{urls[0]}/v1/queue", token).get("mainline", {}), 0.1)
    started_at = time.monotonic()

    def submit_branch(index: int) -> float:
        url, branch, due_at = urls[index % len(urls)], f"b{index}", started_at + index / rate
        time.sleep(max(0, due_at - time.monotonic()))
        send_request(f"{url}/v1/branch-submissions", token, {"id": branch, "ref": branch})
        latency_ms = (time.monotonic() - due_at) * 1000
        change = send_request(f"{url}/v1/changes/{branch}", token)
        if not expected_targets[index] <= set(change["targets"]):
            raise AssertionError(f"change {branch} lacks expected targets: {change}")
        return latency_ms

    with ThreadPoolExecutor(64) as pool:
        latencies_ms = list(pool.map(submit_branch, range(len(expected_targets))))
    print(f"{send_request(f'{urls[0]}/v1/queue', token)['landed_count']} changes landed during the run")
    return latencies_ms


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `mergeq cluster up`.")
    parser.add_argument("--files", type=int, default=200_000)
    parser.add_argument("--changes", type=int, default=300)
    parser.add_argument("--rate", type=float, default=3, help="submissions per second")
    parser.add_argument("--seed", type=int, default=1)
    options, cluster_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="mergeq-submission-") as directory:
        remote, cluster = Path(directory, "remote.git"), Path(directory, "cluster")
        create_remote(remote, options.files, TARGET_COUNT)
        expected_targets = create_branches(remote, options.changes, options.seed)
        try:
            run_command(
                MERGEQ, "cluster", "up", "--data-dir", cluster, "--repository", remote, "--build-command=true", *cluster_options
            )
            latencies_ms = sorted(measure_submissions((cluster / "client.yaml").read_text(), expected_targets, options.rate))
        finally:
            run_command(MERGEQ, "cluster", "down", "--data-dir", cluster)
    median_ms, p99_ms = (latencies_ms[math.ceil(quantile * options.changes) - 1] for quantile in (0.5, 0.99))
    print(
        f"{options.changes} submissions on {options.files} files: p50 {median_ms:.0f}, p99 {p99_ms:.0f},"
        f" maximum {latencies_ms[-1]:.0f} ms (goal {GOAL_MS} ms, load average {os.getloadavg()[0]:.1f})"
    )
    return int(p99_ms > GOAL_MS)


if __name__ == "__main__":
    sys.exit(main())
