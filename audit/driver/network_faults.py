"""Partitions between nodes. Clients and the git remote still reach every node."""

import time
from itertools import permutations, product
from random import Random

from audit.driver.cluster import PAST_LEASE_S, WORKERS
from audit.driver.context import Context
from audit.driver.coordinator_faults import add_recovery, sleep_during_outage
from audit.driver.network import Link
from audit.driver.worker_faults import record_outage, stall_builds

PARTITION_S = 6


def list_links(first_side: list[str], second_side: list[str]) -> list[Link]:
    return [*product(first_side, second_side), *product(second_side, first_side)]


def split_coordinators(names: list[str]) -> tuple[list[str], list[str]]:
    """Returns the largest minority, which has the leader, and the majority."""
    return names[: len(names) // 2], names[len(names) // 2 :]


def isolate_minority(context: Context, minority: list[str], links: list[Link], duration_s: float) -> None:
    nodes = [context.cluster.coordinators.index(name) for name in minority]
    with context.network.block_links(links):
        start = time.time()
        time.sleep(duration_s)
        context.record.minority_outages.append({"start": start, "end": time.time(), "isolated_nodes": nodes})


def partition_leader(context: Context, names: list[str]) -> None:
    minority, majority = split_coordinators(names)
    isolate_minority(context, minority, list_links(minority, majority), PARTITION_S)


def block_leader_output(context: Context, names: list[str]) -> None:
    minority, majority = split_coordinators(names)
    isolate_minority(context, minority, list(product(minority, majority)), PAST_LEASE_S)


def block_leader_input(context: Context, names: list[str]) -> None:
    minority, majority = split_coordinators(names)
    isolate_minority(context, minority, list(product(majority, minority)), PAST_LEASE_S)


def partition_leader_with_worker(context: Context, names: list[str]) -> None:
    """The deposed leader must not renew the lease that the majority lets expire."""
    minority, majority = split_coordinators(names)
    worker, *other_workers = WORKERS
    with stall_builds(context, worker), record_outage(context, worker):
        isolate_minority(context, minority, list_links([*minority, worker], majority + other_workers), PAST_LEASE_S)


def partition_leader_partially(context: Context, names: list[str]) -> None:
    """The leader reaches only one follower, which reaches all."""
    with context.network.block_links(list_links(names[:1], names[2:])):
        time.sleep(PARTITION_S)


def partition_all_coordinators(context: Context, names: list[str]) -> None:
    with context.network.block_links(list(permutations(names, 2))):
        sleep_during_outage(context, names, PARTITION_S)


def partition_worker_past_lease(context: Context, random: Random) -> None:
    """In half of the cases the worker's renewals arrive, and only the responses are delayed."""
    worker, coordinators = random.choice(WORKERS), context.cluster.coordinators
    links = random.choice([list_links(coordinators, [worker]), list(product(coordinators, [worker]))])
    with stall_builds(context, worker), record_outage(context, worker), context.network.block_links(links):
        time.sleep(PAST_LEASE_S)


COORDINATOR_PARTITIONS = [
    add_recovery(fault)
    for fault in (
        partition_leader,
        block_leader_output,
        block_leader_input,
        partition_leader_with_worker,
        partition_leader_partially,
        partition_all_coordinators,
    )
]
WORKER_PARTITIONS = [partition_worker_past_lease]
