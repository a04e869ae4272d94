"""Collects the final state of the queues, the code host and the builds."""

from audit.driver.collection import (
    collect_node_logs,
    read_changes,
    read_execution_values,
)
from audit.driver.context import Context
from audit.driver.polling import wait_until
from audit.driver.queues.hosting import (
    QUEUES,
    list_build_branches,
    list_pushes,
    read_mainline,
)
from audit.record import Json

DRAIN_TIMEOUT_S = 420
REPORT_TIMEOUT_S = 90


def read_outcome(context: Context, proposal: Json) -> bool:
    """Updates an entry of Record.proposals, and returns whether the host shows a verdict."""
    gitea = context.get_gitea()
    repository = next(f"/repos/root/{queue.repository}" for queue in QUEUES if queue.name == proposal["queue"])
    detail = gitea.send_request("GET", f"{repository}/pulls/{proposal['number']}")
    comments = gitea.send_request("GET", f"{repository}/issues/{proposal['number']}/comments")
    proposal.update(is_merged=detail["merged"], has_label=bool(detail["labels"]), comment_count=len(comments))
    return detail["merged"] or (bool(comments) and not detail["labels"])


def read_totals(context: Context) -> None:
    context.record.final_queue = context.client.send_with_retries("read_queue", "/v1/queue?queue=*")["response"]


def wait_for_verdicts(context: Context) -> None:
    record = context.record
    awaited = [proposal for proposal in record.proposals if proposal["expected"] != "open"]

    def is_idle() -> bool:
        read_totals(context)
        return not any(record.final_queue[f"{key}_count"] for key in ("pending", "running_build", "cancelling_build"))

    def has_every_verdict() -> bool:
        awaited[:] = [proposal for proposal in awaited if not read_outcome(context, proposal)]
        return not awaited

    if not wait_until(is_idle, DRAIN_TIMEOUT_S):
        record.liveness_errors.append(f"not idle after {DRAIN_TIMEOUT_S} s: {record.final_queue}")
    elif not wait_until(
        lambda: has_every_verdict() and is_idle() and not list_build_branches(context), REPORT_TIMEOUT_S
    ):
        record.liveness_errors.append(f"no verdict on {awaited}, or not idle: {record.final_queue}")


def read_executions(context: Context) -> list[Json]:
    executions = []
    for path in sorted((context.directory / "builds/executions").iterdir()):
        if (values := read_execution_values(path))["time"]:
            execution = {"build": path.stem, "files": values["file"], "passed_targets": values["passed"]}
            execution["trees"] = dict(line.split() for line in values["tree"] if " " in line)
            execution.update(start=float(values["time"][0]), end=float(values["time"][-1]))
            executions.append({**execution, "exit_status": int(values["exit"][0]) if values["exit"] else None})
    return executions


def collect_queue_states(context: Context) -> None:
    record = context.record
    wait_for_verdicts(context)
    for proposal in record.proposals:
        read_outcome(context, proposal)
    record.changes = read_changes(context.client, "&queue=*")
    for queue in QUEUES:
        record.queues[queue.name] = {
            "id_prefix": "pr-" if queue.repository == "audit" else f"{queue.repository}-pr-",
            "mainline": read_mainline(context, queue),
            "pushes": list_pushes(context, queue),
        }
    record.remaining_build_branches = list_build_branches(context)
    record.executions = read_executions(context)
    collect_node_logs(context)
    read_totals(context)
