"""The rolling upgrade of docs/operators/deployment.md, with faults while the versions are mixed."""

import signal
import subprocess
import time
from functools import partial
from pathlib import Path
from random import Random

from audit.driver.cluster import PAST_LEASE_S, WORKERS
from audit.driver.context import Context
from audit.driver.coordinator_faults import LEADER_FAULTS, PUSH_FAULTS, pause_leader, wait_for_coordinators
from audit.driver.polling import wait_until
from audit.driver.tasks import inject_each_fault, record_fault
from audit.driver.worker_faults import record_outage, stall_builds

RELEASE_COMMITS = {"0.5": "d67812e4"}
STAGE_S = 15
# Pauses, a broken mainline and rejected pushes can prevent landing for longer than STAGE_S.
LANDING_TIMEOUT_S = 60
EXIT_TIMEOUT_S = 60


def build_release(checkout: Path, release: str, output_directory: Path) -> Path:
    """Returns the executable of release, whose commit must be in the history of checkout."""
    subprocess.run(["git", "clone", "--quiet", "--no-checkout", checkout, output_directory], check=True)
    commit = RELEASE_COMMITS[release]
    subprocess.run(["git", "-C", output_directory, "switch", "--quiet", "--detach", commit], check=True)
    subprocess.run([output_directory / "mergeq", "--version"], check=True)
    return output_directory / "mergeq"


def upgrade_node(context: Context, name: str) -> None:
    context.cluster.stop_nodes(name, signal_number=signal.SIGTERM)
    del context.cluster.previous_executables[name]
    context.cluster.start_nodes(name)


def request_new_rules(context: Context, name: str) -> None:
    """Sends a request that needs rules version 5 to the upgraded coordinator name."""
    path = f"/v1/queue/rollback?control_version={context.client.read_queue()['control_version']}"
    body = {"remote_commit": "0" * 40, "action": "push"}
    context.client.send_once("new_rules", path, body, node=context.cluster.coordinators.index(name))


def downgrade_follower(context: Context) -> None:
    cluster, name = context.cluster, wait_for_coordinators(context)[-1]
    with record_fault(context, "downgrade_follower", "coordinators"):
        cluster.stop_nodes(name)
        arguments = ["coordinator", "--config", cluster.get_configuration_path(name)]
        # Under another process name, so that the clients still count the coordinator as upgraded.
        cluster.previous_executables["downgraded"] = cluster.previous_executables["client"]
        cluster.start_process("downgraded", arguments)
        exit_status = cluster.wait_for_exit("downgraded", EXIT_TIMEOUT_S)
        context.record.required_exits.append({"node": name, "cause": "downgraded", "exit_status": exit_status})
        del cluster.previous_executables["downgraded"]
        cluster.start_nodes(name)
        wait_for_coordinators(context)


def pause_worker_across_elections(context: Context, random: Random) -> None:
    """Leaders of different versions suspect one session, renew it, suspect it again and let it expire."""
    name = random.choice(WORKERS)
    for remaining_pause_s in (0, PAST_LEASE_S):
        with stall_builds(context, name), record_outage(context, name):
            context.cluster.signal_nodes(signal.SIGSTOP, name)
            time.sleep(context.record.settings["suspicion_timeout"] + 1.5)
            pause_leader(context, wait_for_coordinators(context))
            time.sleep(remaining_pause_s)
            context.cluster.signal_nodes(signal.SIGCONT, name)


def has_landed_since(context: Context, start: float) -> bool:
    events = [delivery["event"] for delivery in context.record.deliveries["stream"]]
    return any(event["type"] == "change_landed" and event["time_s"] > start for event in events)


def record_stage(context: Context, name: str, start: float) -> None:
    wait_until(partial(has_landed_since, context, start), LANDING_TIMEOUT_S)
    context.record.upgrade_stages.append({"node": name, "start": start, "end": time.time()})


def upgrade_cluster(context: Context, random: Random) -> None:
    coordinators = context.cluster.coordinators
    faults = [*LEADER_FAULTS, pause_worker_across_elections, *(PUSH_FAULTS[:1] if context.record.mode == "git" else [])]
    context.load_ended.wait(STAGE_S)
    # The documented order is workers first. With real builds, old workers must also work under the new rules.
    early_count = 1 if context.record.mode == "git" else len(WORKERS)
    for name in (*WORKERS[:early_count], *random.sample(coordinators, len(coordinators)), *WORKERS[early_count:]):
        if name in WORKERS:
            with record_fault(context, "upgrade_worker", "workers"), record_outage(context, name):
                upgrade_node(context, name)
        else:
            with record_fault(context, "upgrade_coordinator", "coordinators"):
                upgrade_node(context, name)
                wait_for_coordinators(context)
        start = time.time()
        if name in coordinators:
            if context.cluster.previous_executables.keys() & coordinators:
                request_new_rules(context, name)
            inject_each_fault("coordinators", faults, context, random)
        if context.load_ended.wait(STAGE_S):
            return
        record_stage(context, name, start)
    downgrade_follower(context)
    context.cluster.previous_executables["client"] = context.cluster.executable
    start = time.time()
    context.load_ended.wait(STAGE_S)
    record_stage(context, "client", start)
    del context.cluster.previous_executables["client"]
