"""Backups under load, and the restore of docs/operators/recovery.md after every coordinator has lost its disk."""

import json
import shutil
import signal
import time
from random import Random

from audit.driver.cluster import PAST_LEASE_S, WORKERS
from audit.driver.context import Context
from audit.driver.control_load import apply_control
from audit.driver.coordinator_faults import erase_disks, wait_for_coordinators
from audit.driver.git_load import BranchSubmitter
from audit.driver.tasks import record_fault

STALE_WORKER, *RESTARTED_WORKERS = WORKERS
# Submissions from this long before the backup are repeated too, although the backup has them.
RESUBMISSION_OVERLAP_S = 5
CONFIRMATION_DELAY_S = 5
CONFIRMATION_PATH = "/v1/change-confirmations"
IGNORE_NODE_STATE = shutil.ignore_patterns("data", "*.log*")


def create_backups(context: Context, random: Random) -> None:
    """Writes every backup to one file, which a failed attempt must leave intact."""
    while not context.load_ended.wait(random.uniform(1, 4)):
        start = time.time()
        result = context.cluster.run_client_command("backup", context.directory / "backup.zip")
        context.record.backups.append({"start": start, "end": time.time(), "exit_status": result.returncode})


def restore_backup(context: Context) -> None:
    """Follows the steps for several machines, and leaves STALE_WORKER running in the old epoch."""
    cluster, record = context.cluster, context.record
    with record_fault(context, "restore_backup", "coordinators"):
        cluster.stop_nodes(*cluster.coordinators, *RESTARTED_WORKERS)
        record.restore.update(stop_time=time.time(), deliveries=record.deliveries, stale_worker=STALE_WORKER)
        record.deliveries = {}
        erase_disks(context, cluster.coordinators)
        directory = shutil.copytree(cluster.directory, context.directory / "restored", ignore=IGNORE_NODE_STATE)
        report = cluster.run_checked_command(
            "restore", context.directory / "backup.zip", "--data-dir", directory, "--json"
        )
        record.restore["report"] = json.loads(report)
        shutil.copytree(directory, cluster.directory, dirs_exist_ok=True)
        if record.mode == "git":
            record.restore["commit_count"] = int(context.remote.run_git("rev-list", "--count", "HEAD"))
        cluster.start_nodes(*cluster.coordinators, *RESTARTED_WORKERS)
        wait_for_coordinators(context)


def reset_controls(context: Context, budget: int) -> None:
    """Reverts the controls that were in effect during the backup, and ends the restore's pause."""
    client = context.client
    queue = client.send_with_retries("read_restored_queue", "/v1/queue")["response"]
    if queue["budget"] != budget:
        apply_control(client, "budget", "queue", {"budget": budget}, str(budget))
    if "landing_pause" in queue:
        apply_control(client, "resume", "queue", {})
    for worker in client.send_with_retries("read_cluster", "/v1/cluster")["response"]["drained_workers"]:
        apply_control(client, "undrain", f"workers/{worker}", {}, worker)


def confirm_changes(context: Context, random: Random) -> None:
    """Once builds run again, confirms half of the restored changes one by one in a random order, and then the others."""
    time.sleep(PAST_LEASE_S + CONFIRMATION_DELAY_S)
    changes = context.record.restore["report"]["pending_changes"]
    for change in random.sample(changes, len(changes) // 2):
        context.client.send_with_retries("confirm", CONFIRMATION_PATH, {"changes": [change]}, change)
    context.client.send_with_retries("confirm", CONFIRMATION_PATH, {"all": True})


def read_from_cursors(context: Context, random: Random) -> None:
    """Continues while the new epoch grows beyond the length of the old one."""
    old_event_count = len(context.record.restore["deliveries"]["stream"])
    while not context.load_ended.wait(0.1):
        cursor = random.randint(0, old_event_count)
        context.client.send_once("read_old_cursor", f"/v1/events?cursor={cursor}&limit=1", subject=str(cursor))
        context.client.send_once("read_new_cursor", f"/v1/events?cursor={context.client.read_queue()['event_cursor']}")


def stall_stale_worker(context: Context, random: Random) -> None:
    """Keeps real builds of the old epoch running during the restore; see build.sh."""
    context.load_ended.wait(PAST_LEASE_S)
    context.get_flag_file(f"stall-{STALE_WORKER}").touch()


def restart_stale_worker(context: Context, random: Random) -> None:
    time.sleep(PAST_LEASE_S)
    context.cluster.stop_nodes(STALE_WORKER, signal_number=signal.SIGTERM)
    context.record.restore["stale_worker_stop_time"] = time.time()
    context.get_flag_file(f"stall-{STALE_WORKER}").unlink()
    context.cluster.start_nodes(STALE_WORKER)


def resubmit_changes(context: Context, random: Random) -> None:
    """First force-updates the branches of half of the changes that were submitted and landed after the backup."""
    record = context.record
    path = "/v1/branch-submissions" if record.mode == "git" else "/v1/changes"
    pushed_changes = {commit["change"] for commit in context.remote.read_mainline()} if record.mode == "git" else set()
    backup_time = record.restore["report"]["lost_since_ms"] / 1000
    start = backup_time - RESUBMISSION_OVERLAP_S
    for request in [request for request in record.requests if start < request["end"] < record.restore["stop_time"]]:
        if (request["operation"], request["status"]) == ("submit", 200):
            if request["subject"] in pushed_changes and request["start"] > backup_time and random.random() < 0.5:
                BranchSubmitter(context, random).create_commit(request["body"]["ref"])
            context.client.send_with_retries("submit", path, request["body"], request["subject"])
