"""The rotation of the cluster's secret, by the steps of docs/operators/deployment.md for several machines."""

import shutil
import signal
import time
from random import Random

from audit.driver.cluster import WORKERS
from audit.driver.context import Context
from audit.driver.coordinator_faults import LEADER_FAULTS, wait_for_coordinators
from audit.driver.credential_load import open_session, present_token
from audit.driver.jobs import start_extra_worker
from audit.driver.upgrade import record_stage
from audit.driver.worker_faults import record_outage

# Each submitter sends at least two changes in this time.
MIN_STAGE_S = 3


def apply_rotation_step(context: Context, random: Random, step: str) -> None:
    """A fault follows the first restart, while the coordinators are one step apart."""
    cluster, copy = context.cluster, context.directory / f"rotation-{time.time_ns()}"
    # The directory of an earlier rotation's revoked worker has no worker.yaml, which the command would refuse.
    ignore = shutil.ignore_patterns("data", "*.pid", *context.record.revocation_times)
    shutil.copytree(cluster.directory, copy, ignore=ignore)
    cluster.run_checked_command("cluster", "rotate-token", step, "--data-dir", copy)

    def restart_with_new_file(name: str) -> None:
        path = cluster.get_configuration_path(name)
        cluster.stop_nodes(name, signal_number=signal.SIGTERM)
        shutil.copy(copy / path.relative_to(cluster.directory), path)
        cluster.start_nodes(name)

    for index, name in enumerate(random.sample(cluster.coordinators, len(cluster.coordinators))):
        restart_with_new_file(name)
        wait_for_coordinators(context)
        if index == 0:
            random.choice(LEADER_FAULTS)(context, random)
        start = time.time()
        # The load lasts until the first rotation has ended, but it can end during a later one.
        if not context.load_ended.wait(MIN_STAGE_S):
            record_stage(context, name, start)
    for name in WORKERS if step == "switch" else []:
        with record_outage(context, name):
            restart_with_new_file(name)


def rotate_secret(context: Context, random: Random) -> None:
    name = f"worker-{random.getrandbits(32)}"
    context.cluster.run_cluster_command("add-worker", name)
    session = open_session(context, context.client)
    for step in ("begin", "switch", "finish"):
        present_token(session, "valid_token")
        apply_rotation_step(context, random, step)
    present_token(session, "revoked_token")
    context.record.revocation_times[name] = 0
    start_extra_worker(context, name, f"workers/{name}/worker.yaml")
    context.cluster.wait_for_exit(name, 8)
