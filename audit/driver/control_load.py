"""Administrators, who use the controls."""

from random import Random

from audit.driver.client import Client
from audit.driver.cluster import WORKERS
from audit.driver.common_load import create_id
from audit.driver.context import Context
from audit.driver.git_load import BranchSubmitter
from audit.driver.polling import wait_until
from audit.record import Json

URGENT_PAUSE = {"reason": "audit", "allow_urgent": True}
FIX_TIMEOUT_S = 120


def apply_control(client: Client, operation: str, resource: str, body: Json, subject: str = "") -> str:
    """Returns the request's path."""
    path = f"/v1/{resource}/{operation}?control_version={client.read_queue()['control_version']}"
    client.send_with_retries(operation, path, body, subject)
    return path


def operate_controls(context: Context, random: Random) -> None:
    """Sends controls one at a time, each of which changes a setting."""
    client = context.client

    def send_control(operation: str, resource: str, body: Json, subject: str = "") -> str:
        path = apply_control(client, operation, resource, body, subject)
        context.load_ended.wait(random.uniform(1, 3))
        return path

    budget = client.read_queue()["budget"]
    while not context.load_ended.wait(random.uniform(2, 6)):
        for value in (random.randint(1, budget // 2), budget):
            path = send_control("budget", "queue", {"budget": value}, str(value))
            client.send_once("repeated_control", path, {"budget": value})
            client.send_once("stale_control", path, {"budget": budget + 1})
        worker = random.choice(WORKERS)
        send_control("drain", f"workers/{worker}", {}, worker)
        send_control("undrain", f"workers/{worker}", {}, worker)
        allows_urgent = random.random() < 0.5
        send_control("pause", "queue", URGENT_PAUSE if allows_urgent else {"reason": "audit"})
        client.send_once("unversioned_control", "/v1/queue/resume", {})
        if allows_urgent and context.record.scenario == "urgency":
            land_urgent_fix(context, random)
        send_control("resume", "queue", {})


def land_urgent_fix(context: Context, random: Random) -> None:
    client, change = context.client, create_id(random, "fix")
    if context.record.mode == "git":
        BranchSubmitter(context, random).create_commit(change)
        client.send_with_retries("submit", "/v1/branch-submissions", {"id": change, "ref": change}, change)
    else:
        body = {"id": change, "targets": ["t0", "t1"], "simulation": {"duration_s": 0.5}}
        client.send_with_retries("submit", "/v1/changes", body, change)
    apply_control(client, "urgency", f"changes/{change}", {"urgent": True}, change)

    def is_final() -> bool:
        return "verdict" in client.send_once("read_change", f"/v1/changes/{change}", subject=change)["response"]

    wait_until(is_final, FIX_TIMEOUT_S)
    client.send_with_retries("read_fix", f"/v1/changes/{change}", subject=change)


def change_urgency(max_interval_s: float, context: Context, random: Random) -> None:
    """Marks pending changes as urgent, and clears a third of the marks."""
    client = context.client
    while not context.load_ended.wait(random.uniform(0, max_interval_s)):
        page = client.send_with_retries("read_pending", "/v1/changes?state=pending")["response"]
        if changes := [change["id"] for change in page["changes"] if not change["id"].startswith("fix")]:
            change = changes[int(random.random() * len(changes))]
            for is_urgent in random.choice([[True], [True], [True, False]]):
                apply_control(client, "urgency", f"changes/{change}", {"urgent": is_urgent}, change)
                context.load_ended.wait(random.uniform(0, 0.5))
