#!/usr/bin/env python3
"""Times independent changes whose builds run in CI jobs that start late, are refused or never start.

In the last two scenarios a permanent worker has one slot. The exit status is 1 if a build is lost or a change does not land.
"""

import argparse
import json
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from landing import MERGEQ, create_remote, format_commit, run_command

SCENARIOS = ["late", "refused", "never-started"]


def run_scenario(scenario: str, directory: Path, options: argparse.Namespace) -> bool:
    def run_client(*arguments: str) -> dict:
        return json.loads(run_command(options.program, *arguments, "--json", "--config", cluster / "client.yaml"))

    remote, cluster, launcher = directory / "remote.git", directory / "cluster", directory / "launcher.yaml"
    changes = [f"c{index}" for index in range(options.changes)]
    create_remote(remote, len(changes), len(changes))
    commits = (format_commit(change, "main^0", {f"m{index}/a": "a"}) for index, change in enumerate(changes))
    run_command("git", "-C", remote, "fast-import", "--quiet", input_text="".join(commits))
    job = f"{options.program} job --config {cluster}/worker/worker.yaml {options.job_options}"
    commands = {"late": f"(sleep 6; {job}) >>{directory}/jobs.log 2>&1 &", "refused": "false", "never-started": "true"}
    launcher.write_text(json.dumps({"format": "mergeq-launcher/1", "command": commands[scenario]}))
    try:
        run_command(
            *(options.program, "cluster", "up", "--data-dir", cluster, "--repository", remote, "--coordinators=1"),
            *("--budget=1", f"--launcher={launcher}", f"--build-command=sleep {options.build_seconds}"),
            *([] if scenario == "late" else ["--workers=1"]),
        )
        run_client("budget", str(options.budget))
        started_at = time.monotonic()
        for change in changes:
            run_client("submit", "--ref", change, "--id", change)
        deadline = time.monotonic() + options.timeout_seconds
        while run_client("status")["pending_count"] > 0 and time.monotonic() < deadline:
            time.sleep(1)
        duration_s = time.monotonic() - started_at
        details = [run_client("status", change) for change in changes]
    finally:
        run_command(options.program, "cluster", "down", "--data-dir", cluster)
    results = Counter(build.get("result", "not started") for detail in details for build in detail["builds"])
    landed_count = sum(detail["state"] == "landed" for detail in details)
    print(f"{scenario}: {landed_count} of {len(changes)} changes landed in {duration_s:.0f} s; builds {dict(results)}")
    return landed_count == len(changes) and results["lost"] == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=MERGEQ)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--changes", type=int, default=12)
    parser.add_argument("--budget", type=int, default=40)
    parser.add_argument("--build-seconds", type=int, default=2)
    parser.add_argument("--timeout-seconds", type=int, default=90)
    parser.add_argument("--job-options", default="--idle-timeout=1s")
    options = parser.parse_args()
    passed = True
    for scenario in options.scenarios:
        with tempfile.TemporaryDirectory(prefix="mergeq-jobs-") as directory:
            passed &= run_scenario(scenario, Path(directory), options)
    return int(not passed)


if __name__ == "__main__":
    sys.exit(main())
