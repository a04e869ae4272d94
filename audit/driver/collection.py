"""Collects the final state of the cluster, the workers and the remote."""

import json
from collections import defaultdict
from pathlib import Path

from audit.driver.client import Client
from audit.driver.cluster import WORKERS
from audit.driver.context import Context
from audit.driver.polling import wait_until
from audit.record import Json

IDLE_TIMEOUT_S = 180
PIN_TIMEOUT_S = 25


def wait_for_idle_queue(context: Context) -> None:
    def is_idle() -> bool:
        queue = context.client.read_queue()
        return not (queue["pending_count"] or queue["running_build_count"] or queue["cancelling_build_count"])

    if not wait_until(is_idle, IDLE_TIMEOUT_S):
        context.record.liveness_errors.append(f"not idle after {IDLE_TIMEOUT_S} s: {context.client.read_queue()}")


def read_event_log(client: Client, node: int, event_count: int) -> list[Json]:
    events: list[Json] = []

    def read_page() -> bool:
        events.extend(client.send_unrecorded(node, f"/v1/events?cursor={len(events)}&limit=10000")[1].get("events", []))
        return len(events) >= event_count

    wait_until(read_page, 60)
    return events[:event_count]


def read_changes(client: Client) -> dict[str, Json]:
    changes = {}
    query = ""
    while True:
        page = client.send_with_retries("list", f"/v1/changes?limit=200{query}")["response"]
        for change in (summary["id"] for summary in page["changes"]):
            changes[change] = client.send_with_retries("read_change", f"/v1/changes/{change}", None, change)["response"]
        if "next_cursor" not in page:
            return changes
        query = f"&cursor={page['next_cursor']}"


def read_activity(data_directory: Path) -> list[Json]:
    paths = sorted(data_directory.glob("activity.jsonl*"), reverse=True)
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]


def read_execution(path: Path) -> Json:
    values = defaultdict(list)
    for line in path.read_text().splitlines():
        key, _, value = line.partition(" ")
        values[key].append(value)
    return {
        "build": path.stem,
        "change": "".join(values["change"]),
        "files": values["file"],
        "has_token": bool(values["token"]),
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
    wait_until(lambda: not remote.list_pins(), PIN_TIMEOUT_S)
    record.pins = remote.read_pushed_pins()
    record.remaining_pins = remote.list_pins()
    paths = sorted((context.directory / "executions").iterdir())
    record.executions = [read_execution(path) for path in paths if path.stat().st_size]


def collect_final_state(context: Context) -> None:
    record, client = context.record, context.client
    wait_for_idle_queue(context)
    record.changes = read_changes(client)
    if record.mode == "git":
        collect_git_state(context)
    record.activity = {name: read_activity(context.cluster.directory / name / "data") for name in WORKERS}
    event_count = client.read_queue()["event_cursor"]
    record.event_logs = [read_event_log(client, node, event_count) for node in range(len(client.addresses))]
