"""Restores of the code host from a backup, and what the manual then tells the administrator and the authors to do."""

import math
import time
from random import Random

from audit.driver.collection import read_changes
from audit.driver.context import Context
from audit.driver.polling import wait_until
from audit.driver.queues.hosting import QUEUES, Queue, list_pushes
from audit.driver.tasks import record_fault
from audit.record import Json

PUSH_TIMEOUT_S = 45
RECOVERY_TIMEOUT_S = 150


def list_pushed_queues(context: Context, start: float, end: float = math.inf) -> list[Queue]:
    return [queue for queue in QUEUES if any(start < push["time"] < end for push in list_pushes(context, queue))]


def release_ended_runs(context: Context, restore: Json) -> None:
    """The host has lost the statuses of these runs."""
    earlier_runs = [run for run in context.record.ci_runs if run["start"] < restore["end"]]
    wait_until(lambda: all("is_reported" in run for run in earlier_runs), RECOVERY_TIMEOUT_S)
    open_runs = context.client.send_with_retries("read_ci_runs", "/v1/ci-runs?queue=*")["response"]["runs"]
    if ids := {run["run"] for run in earlier_runs}.intersection(run["id"] for run in open_runs):
        context.cluster.run_client_command("ci", "release", *ids)


def requeue_lost_changes(context: Context, queue: Queue) -> None:
    """Adds the label again once mergeq has removed it."""
    gitea = context.get_gitea()
    for change, detail in read_changes(context.client, f"&queue={queue.name}").items():
        if detail.get("verdict", {}).get("lost"):
            path = f"/repos/root/{queue.repository}/issues/{change.split('-')[-2]}/labels"
            if not wait_until(lambda path=path: not gitea.send_request("GET", path), RECOVERY_TIMEOUT_S):
                context.record.liveness_errors.append(f"the lost change {change} kept its label")
            gitea.send_request("POST", path, {"labels": ["mergeq"]})


def resolve_rollbacks(context: Context, restore: Json) -> None:
    """A queue that never learned of its lost push needs no decision, and pushes again by itself."""
    awaited_queues, decided_queues = list_pushed_queues(context, restore["start"], restore["end"]), []

    def is_resolved(queue: Queue) -> bool:
        totals = context.client.send_with_retries("read_queue", f"/v1/queue?queue={queue.name}")["response"]
        if not any(problem["kind"] == "remote_rolled_back" for problem in totals["problems"]):
            return queue in decided_queues or queue in list_pushed_queues(context, restore["end"])
        context.cluster.run_client_command("rollback", f"--{restore['action']}", "--queue", queue.name)
        decided_queues.append(queue)
        return False

    if not wait_until(lambda: not [queue for queue in awaited_queues if not is_resolved(queue)], RECOVERY_TIMEOUT_S):
        context.record.liveness_errors.append(f"landing did not resume after {restore}")
    if restore["action"] == "accept-loss":
        for queue in awaited_queues:
            requeue_lost_changes(context, queue)


def restore_code_host(action: str, context: Context, random: Random) -> None:
    """Gitea loses landings, statuses, comments and merges. action is the option of `mergeq rollback`.

    No author may work meanwhile, so that the host loses no pull request.
    """
    gitea = context.get_gitea()
    with record_fault(context, "restore_code_host", "remote"):
        restore = {"action": action, "start": gitea.create_backup()}
        wait_until(lambda: list_pushed_queues(context, restore["start"]) == QUEUES, PUSH_TIMEOUT_S)
        time.sleep(random.uniform(0, 3))
        restore["end"] = gitea.restore_backup()
        context.record.host_restores.append(restore)
        release_ended_runs(context, restore)
        resolve_rollbacks(context, restore)
