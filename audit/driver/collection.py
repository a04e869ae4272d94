"""Collects the final state of the cluster, the workers and the remote."""

import json
from collections import defaultdict
from pathlib import Path

from audit.driver.client import Client
from audit.driver.context import Context
from audit.driver.polling import wait_until
from audit.driver.pull_requests import collect_pull_requests
from audit.driver.shadow import collect_shadow_report
from audit.record import JOB_CHECK_SUFFIX, Json, has_incident

IDLE_TIMEOUT_S = 180
PIN_TIMEOUT_S = 25


def wait_for_idle_queue(context: Context) -> None:
    def is_idle() -> bool:
        queue = context.client.read_queue()
        counts = (queue[key] for key in ("pending_count", "running_build_count", "cancelling_build_count"))
        return not (any(counts) or has_incident(queue))

    if not wait_until(is_idle, IDLE_TIMEOUT_S):
        context.record.liveness_errors.append(f"not idle after {IDLE_TIMEOUT_S} s: {context.client.read_queue()}")


def read_event_log(client: Client, node: int, filters: str) -> list[Json]:
    events: list[Json] = []
    cursor = 0

    def read_page() -> bool:
        nonlocal cursor
        page = client.send_unrecorded(node, f"/v1/events?cursor={cursor}&limit=10000{filters}")[1]
        events.extend(page.get("events", []))
        cursor = page.get("next_cursor", cursor)
        return page.get("events") == []

    wait_until(read_page, 60)
    return events


def read_changes(client: Client, filters: str = "") -> dict[str, Json]:
    changes = {}
    query = ""
    while True:
        page = client.send_with_retries("list", f"/v1/changes?limit=200{filters}{query}")["response"]
        for change in (summary["id"] for summary in page["changes"]):
            changes[change] = client.send_with_retries("read_change", f"/v1/changes/{change}", None, change)["response"]
        if "next_cursor" not in page:
            return changes
        query = f"&cursor={page['next_cursor']}"


def read_activity(data_directory: Path) -> list[Json]:
    """A job keeps its files in a subdirectory."""
    paths = sorted([*data_directory.glob("activity.jsonl*"), *data_directory.glob("*/activity.jsonl*")], reverse=True)
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]


def read_execution_values(path: Path) -> dict[str, list[str]]:
    """Groups the lines that a build command wrote by their first word."""
    values = defaultdict(list)
    for line in path.read_text().splitlines():
        key, _, value = line.partition(" ")
        values[key].append(value)
    return values


def read_execution(path: Path) -> Json:
    values = read_execution_values(path)
    return {
        "build": path.stem,
        "job": "".join(values["job"]),
        "change": "".join(values["change"]),
        "members": values["member"],
        "files": values["file"],
        "has_token": bool(values["token"]),
        "exposures": values["exposure"],
        "cache_writers": values["cache_writer"],
        "start": float(values["time"][0]),
        "end": float(values["time"][-1]),
        "exit_status": int(values["exit"][0]) if values["exit"] else None,
    }


def collect_git_state(context: Context) -> None:
    record, remote = context.record, context.remote
    for change in record.changes.values():
        if build := change.get("verdict", {}).get("build"):
            context.client.send_with_retries("read_log", f"/v1/builds/{build}/log", subject=build)
    record.mainline = remote.read_mainline()
    record.pushes = remote.read_pushes()
    if not context.gitea:
        wait_until(lambda: not remote.list_pins(), PIN_TIMEOUT_S)
        record.pins = remote.read_pushed_pins()
        record.remaining_pins = remote.list_pins()
    paths = sorted((context.directory / "builds/executions").iterdir())
    executions = [read_execution(path) for path in paths if path.stat().st_size]
    record.job_checks = [execution for execution in executions if execution["build"].endswith(JOB_CHECK_SUFFIX)]
    record.executions = [execution for execution in executions if execution not in record.job_checks]
    # A check runs in the slot of its build.
    ends = {check["build"].removesuffix(JOB_CHECK_SUFFIX): check["end"] for check in record.job_checks}
    for execution in record.executions:
        execution["end"] = max(execution["end"], ends.get(execution["build"], 0))


def collect_final_state(context: Context) -> None:
    record, client = context.record, context.client
    if record.pull_requests:
        collect_pull_requests(context)
    if record.merges:
        collect_shadow_report(context)
    wait_for_idle_queue(context)
    record.changes = read_changes(client)
    if record.mode == "git":
        collect_git_state(context)
    collect_node_logs(context)
    record.final_queue = client.read_queue()


def collect_node_logs(context: Context) -> None:
    record = context.record
    for path in sorted(context.cluster.log_directory.iterdir()):
        name, lines = path.stem, path.read_text(errors="replace").splitlines()
        record.logged_errors += [f"{name}: {line}" for line in lines if "Z ERROR " in line]
        if name.startswith(("worker", "job")):
            record.activity[name] = read_activity(context.cluster.directory / name / "data")


def collect_event_logs(context: Context) -> None:
    """Runs after the subscribers have stopped, so that the logs have every event that they received."""
    filters = "&queue=*" if context.record.queues else ""
    logs = [read_event_log(context.client, node, filters) for node in range(len(context.client.addresses))]
    context.record.event_logs = [events[: len(logs[0])] for events in logs]
