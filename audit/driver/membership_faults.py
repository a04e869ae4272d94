"""Restarts beside a dead coordinator, and the commands that change the coordinators."""

import json
import shutil
import signal
import time

from audit.driver.cluster import WORKERS
from audit.driver.context import Context
from audit.driver.coordinator_faults import add_recovery, erase_disks, kill_nodes, wait_for_coordinators
from audit.driver.polling import wait_until
from audit.driver.worker_faults import record_outage

# The time that docs/internals/testing.md allows for a restart beside a dead coordinator.
RESTART_TIMEOUT_S = 15
MEMBERSHIP_TIMEOUT_S = 60


def is_ready(context: Context, name: str) -> bool:
    return context.client.send_unrecorded(context.cluster.coordinators.index(name), "/readyz")[0] == 200


def wait_for_voters(context: Context, expected_voters: list[str]) -> None:
    node = context.cluster.coordinators.index(expected_voters[0])
    membership = {"expected_voters": list(expected_voters)}

    def has_expected_voters() -> bool:
        members = context.client.send_unrecorded(node, "/v1/coordinators")[1].get("coordinators", [])
        membership["voters"] = [member["name"] for member in members if member["voter"]]
        return sorted(membership["voters"]) == sorted(expected_voters)

    wait_until(has_expected_voters, MEMBERSHIP_TIMEOUT_S)
    context.record.memberships.append(membership)


def restart_beside_dead_leader(context: Context, names: list[str], disk: str) -> None:
    cluster, (dead, restarted, *_) = context.cluster, names
    directory = cluster.directory / restarted
    if disk == "older":
        cluster.stop_nodes(restarted)
        time.sleep(1)  # The node's git subprocesses outlive it.
        shutil.copytree(directory / "data", directory / "older-data", symlinks=True)
        cluster.start_nodes(restarted)
        wait_for_coordinators(context)
    cluster.stop_nodes(dead)
    wait_for_voters(context, names[1:])
    time.sleep(2)  # The remaining voters acknowledge requests that the dead coordinator lacks.
    cluster.stop_nodes(restarted)
    if disk != "intact":
        erase_disks(context, [restarted])
    if disk == "older":
        (directory / "older-data").rename(directory / "data")
    cluster.start_nodes(restarted)
    has_restarted = wait_until(lambda: is_ready(context, restarted), RESTART_TIMEOUT_S)
    context.record.restarts.append({"node": restarted, "disk": disk, "is_ready": has_restarted, "time": time.time()})
    cluster.start_nodes(dead)
    wait_for_voters(context, names)


def restart_intact_disk_beside_dead_leader(context: Context, names: list[str]) -> None:
    restart_beside_dead_leader(context, names, "intact")


def restart_empty_disk_beside_dead_leader(context: Context, names: list[str]) -> None:
    restart_beside_dead_leader(context, names, "empty")


def restart_older_disk_beside_dead_leader(context: Context, names: list[str]) -> None:
    restart_beside_dead_leader(context, names, "older")


def start_new_coordinator(context: Context, *arguments: str) -> str:
    """Runs `mergeq cluster` with arguments, starts the coordinator that it adds, and returns its name."""
    name = json.loads(context.cluster.run_cluster_command(*arguments, "--json"))["name"]
    context.cluster.start_nodes(name)
    return name


def complete_replacement(context: Context, removed: str, added: str) -> None:
    """Waits for the removed coordinator's process to exit, and gives the clients and workers the new addresses."""
    cluster, client = context.cluster, context.client
    exit_status = cluster.wait_for_exit(removed, MEMBERSHIP_TIMEOUT_S)
    context.record.required_exits.append({"node": removed, "cause": "removed", "exit_status": exit_status})
    index = cluster.coordinators.index(removed)
    cluster.coordinators[index] = added
    (client.addresses[index],) = set(cluster.read_addresses()) - set(client.addresses)
    wait_for_voters(context, cluster.coordinators)
    for worker in WORKERS:
        with record_outage(context, worker):
            cluster.stop_nodes(worker, signal_number=signal.SIGTERM)
            cluster.start_nodes(worker)


def stop_and_copy_configuration(context: Context, name: str) -> list[object]:
    """Returns the arguments with which the coordinator's machine returns after its removal."""
    cluster = context.cluster
    cluster.stop_nodes(name)
    copy = shutil.copytree(cluster.directory / name, context.directory / name, ignore=shutil.ignore_patterns("data"))
    return [
        "coordinator",
        "--config",
        copy / "coordinator.yaml",
        "--data-dir",
        cluster.directory / f"{name}.removed/data",
    ]


def replace_dead_leader(context: Context, names: list[str]) -> None:
    arguments = stop_and_copy_configuration(context, names[0])
    wait_for_voters(context, names[1:])
    added = start_new_coordinator(context, "replace-coordinator", names[0])
    context.cluster.start_process(names[0], arguments)
    complete_replacement(context, names[0], added)


def replace_running_leader(context: Context, names: list[str]) -> None:
    complete_replacement(context, names[0], start_new_coordinator(context, "replace-coordinator", names[0]))


def add_and_remove_across_failover(context: Context, names: list[str]) -> None:
    added = start_new_coordinator(context, "add-coordinator")
    kill_nodes(context, names[:1], 1)
    wait_for_coordinators(context)
    wait_for_voters(context, [*names, added])
    context.cluster.run_cluster_command("remove-coordinator", names[1])
    complete_replacement(context, names[1], added)


def recover_without_leader(context: Context, names: list[str]) -> None:
    """All coordinators stop at once, and the leader's machine returns only after the recovery."""
    cluster, (lost, *survivors) = context.cluster, names
    cluster.signal_nodes(signal.SIGSTOP, *names)
    cluster.stop_nodes(*survivors)
    arguments = stop_and_copy_configuration(context, lost)
    context.record.recovery_times.append(time.time())
    cluster.start_nodes(*survivors)
    nodes = [cluster.coordinators.index(name) for name in survivors]

    def are_survivors_waiting() -> bool:
        statuses = (context.client.send_unrecorded(node, "/healthz")[1] for node in nodes)
        return all(status.get("waiting_for_peers") == [lost] for status in statuses)

    wait_until(are_survivors_waiting, MEMBERSHIP_TIMEOUT_S)
    cluster.run_cluster_command("recover", lost, "--confirm")
    wait_until(lambda: all(is_ready(context, name) for name in survivors), MEMBERSHIP_TIMEOUT_S)
    wait_for_voters(context, survivors)
    added = start_new_coordinator(context, "add-coordinator")
    cluster.start_process(lost, arguments)
    complete_replacement(context, lost, added)


DEAD_COORDINATOR_FAULTS = [
    add_recovery(fault)
    for fault in (
        restart_intact_disk_beside_dead_leader,
        restart_empty_disk_beside_dead_leader,
        restart_older_disk_beside_dead_leader,
    )
]
MEMBERSHIP_CHANGES = [
    add_recovery(fault)
    for fault in (replace_dead_leader, replace_running_leader, add_and_remove_across_failover, recover_without_leader)
]
