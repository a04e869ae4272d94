"""A CI that builds each pushed branch of a run at once, reports two checks as statuses, and cannot cancel."""

import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.driver.context import Context
from audit.driver.gitea import GiteaError
from audit.driver.queues.hosting import (
    BUILD_BRANCH_PREFIX,
    get_git_directory,
    read_commit,
    read_ref_updates,
)
from audit.driver.remote import GIT_ENVIRONMENT
from audit.record import Json

PIPELINE = Path(__file__).with_name("pipeline.sh")
CI_ACCOUNT = "ci"
TEST_CHECK, LINT_CHECK = CHECKS = ("ci/test", "ci/lint")
# Far above any budget, so that the CI delays no excess run.
MAX_CONCURRENT_RUNS = 100


def post_status(context: Context, run: Json, check: str, state: str) -> None:
    path = f"/repos/root/{run['repository']}/statuses/{run['commit']}"
    context.get_gitea().send_with_retries("POST", path, {"context": check, "state": state}, CI_ACCOUNT)


def run_pipeline(context: Context, run: Json, targets: list[str]) -> int:
    with tempfile.NamedTemporaryFile("w", dir=context.directory) as targets_file:
        print(*targets, sep="\n", file=targets_file, flush=True)
        variables = {
            "GIT_DIR": str(get_git_directory(context, run["repository"])),
            "MERGEQ_BUILD_ID": f"ci-{run['run']}",
            "MERGEQ_COMMIT": run["commit"],
            "MERGEQ_TARGETS_FILE": targets_file.name,
        }
        command = [PIPELINE, context.directory]
        return subprocess.run(command, env=GIT_ENVIRONMENT | variables, capture_output=True, check=False).returncode


def execute_run(context: Context, run: Json) -> None:
    """Sets the run's end before it posts the last status."""
    try:
        with context.get_gitea().restore_lock:
            commit = read_commit(context, run["repository"], run["commit"])
        run.update(parents=commit["parents"], queue=commit["trailers"]["Mergeq-Queue"][0])
        post_status(context, run, TEST_CHECK, "pending")
        post_status(context, run, LINT_CHECK, "success")
        exit_status = run_pipeline(context, run, commit["trailers"].get("Mergeq-Target", []))
        run["end"] = time.time()
        post_status(context, run, TEST_CHECK, {0: "success", 1: "failure"}.get(exit_status, "error"))
    except (GiteaError, subprocess.CalledProcessError) as error:
        # A restore of Gitea has lost the commit.
        run.setdefault("end", time.time())
        run["error"] = repr(error)
    run["is_reported"] = True


def run_team_ci(context: Context) -> None:
    update_count = 0
    with ThreadPoolExecutor(MAX_CONCURRENT_RUNS) as executor:
        futures = []
        while not context.run_ended.wait(0.1):
            for update in read_ref_updates(context)[update_count:]:
                update_count += 1
                if update["ref"].startswith(BUILD_BRANCH_PREFIX) and update["new"].strip("0"):
                    name = update["ref"].removeprefix(BUILD_BRANCH_PREFIX)
                    run = {"run": name, "repository": update["repository"], "commit": update["new"]}
                    run["start"] = update["time"]
                    context.record.ci_runs.append(run)
                    futures.append(executor.submit(execute_run, context, run))
    for future in futures:
        future.result()
