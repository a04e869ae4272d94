#!/usr/bin/env python3
"""Times the landing of many changes that become landable together, on a local cluster and a large repository.

Each round pauses landing, submits the changes, waits for their builds, and then times `mergeq resume` until the
remote's mainline has moved. The exit status is 1 if a round exceeds the goal or the history is wrong.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable

MERGEQ = Path(__file__).resolve().parent.parent / "mergeq"
GOAL_S = 10
TIMEOUT_S = 1800
FILES_PER_DIRECTORY = 50
STARTED_AT = time.monotonic()


def print_progress(message: str) -> None:
    print(f"[{time.monotonic() - STARTED_AT:4.0f} s] {message}", file=sys.stderr, flush=True)


def run_command(*command: object, input_text: str = "") -> str:
    arguments = [str(argument) for argument in command]
    # The nodes stop even if this process is killed.
    environment = {**os.environ, "MERGEQ_OWNER_PID": str(os.getpid())}
    return subprocess.run(
        arguments, input=input_text, text=True, stdout=subprocess.PIPE, check=True, env=environment
    ).stdout


def wait_until(condition: Callable[[], bool], interval_s: float) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition did not hold within {TIMEOUT_S} s")
        time.sleep(interval_s)


def delete_directory(directory: Path) -> None:
    """Deletes the trees of a cluster in parallel. shutil.rmtree needs minutes for the checkouts of a large repository."""
    print_progress(f"deleting {directory}")
    script = 'find "$0" -mindepth 6 -maxdepth 6 -print0 | xargs -0r -n 20 -P "$1" rm -rf; rm -rf "$0"'
    run_command("sh", "-c", script, directory, len(os.sched_getaffinity(0)))


def format_commit(branch: str, parent: str, files: dict[str, str]) -> str:
    """Returns a commit in the format of git fast-import."""
    header = f"commit refs/heads/{branch}\ncommitter Ada <ada@example.com> 0 +0000\ndata {len(branch)}\n{branch}\n"
    entries = (f"M 100644 inline {path}\ndata {len(text)}\n{text}\n" for path, text in files.items())
    return header + (f"from {parent}\n" if parent else "") + "".join(entries)


def create_remote(remote: Path, file_count: int, target_count: int) -> None:
    files = {
        f"m{index % target_count}/d{index // target_count // FILES_PER_DIRECTORY}/f{index}": f"{index}\n"
        for index in range(file_count)
    }
    targets = "".join(f"  - {{name: m{index}, paths: [m{index}]}}\n" for index in range(target_count))
    files[".mergeq/targets.yaml"] = "format: mergeq-targets/1\ntargets:\n" + targets
    run_command("git", "init", "--quiet", "--bare", "--initial-branch=main", remote)
    run_command("git", "-C", remote, "fast-import", "--quiet", input_text=format_commit("main", "", files))


def run_round(remote: Path, client_config: Path, name: str, change_count: int) -> float:
    def run_git(*arguments: str, input_text: str = "") -> str:
        return run_command("git", "-C", remote, *arguments, input_text=input_text).strip()

    def run_client(*arguments: str) -> Any:
        return json.loads(run_command(MERGEQ, *arguments, "--json", "--config", client_config))

    def wait_for_pass(change: str) -> None:
        wait_until(lambda: any(build.get("result") == "passed" for build in run_client("status", change)["builds"]), 1)

    base = run_git("rev-parse", "main")
    changes = [f"{name}-{index}" for index in range(change_count)]
    commits = (format_commit(change, base, {f"m{index}/d0/f{index}": change}) for index, change in enumerate(changes))
    run_git("fast-import", "--quiet", input_text="".join(commits))
    run_client("pause", "--reason", "benchmark")
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda change: run_client("submit", "--ref", change, "--id", change), changes))
        list(pool.map(wait_for_pass, changes))

    started_at = time.monotonic()
    run_client("resume")
    wait_until(lambda: run_git("rev-parse", "main") != base, 0.02)
    duration_s = time.monotonic() - started_at

    landed = run_git("log", "--format=%(trailers:key=Mergeq-Change-Id,valueonly)", f"{base}..main").split()
    if sorted(landed) != sorted(changes) or len(run_git("diff", "--name-only", base, "main").split()) != change_count:
        raise AssertionError(f"the push does not hold each of the {change_count} changes exactly once")
    wait_until(lambda: run_client("status")["pending_count"] == 0, 0.1)
    return duration_s


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=200_000)
    parser.add_argument("--changes", type=int, default=200)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--pull-refs", type=int, default=0, help="refs below refs/pull on the remote")
    parser.add_argument("--hide-pull-refs", action="store_true", help="omits them from the response to a push")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="mergeq-landing-") as directory:
        remote, cluster = Path(directory, "remote.git"), Path(directory, "cluster")
        create_remote(remote, options.files, options.changes)
        tip = run_command("git", "-C", remote, "rev-parse", "main").strip()
        refs = "".join(f"{tip} refs/pull/{index:09}/head\n" for index in range(options.pull_refs))
        (remote / "packed-refs").write_text("# pack-refs with: peeled fully-peeled sorted \n" + refs)
        if options.hide_pull_refs:
            run_command("git", "-C", remote, "config", "receive.hideRefs", "refs/pull")
        durations_s = []
        try:
            run_command(MERGEQ, "cluster", "up", "--data-dir", cluster, "--repository", remote, "--build-command", "true")
            for index in range(options.rounds):
                durations_s.append(run_round(remote, cluster / "client.yaml", f"round{index}", options.changes))
                print(
                    f"{options.changes} changes on {options.files} files: pushed in {durations_s[-1]:.2f} s"
                    f" (goal {GOAL_S} s, load average {os.getloadavg()[0]:.1f})",
                    flush=True,
                )
        finally:
            run_command(MERGEQ, "cluster", "down", "--data-dir", cluster)
    return int(max(durations_s) > GOAL_S)


if __name__ == "__main__":
    sys.exit(main())
