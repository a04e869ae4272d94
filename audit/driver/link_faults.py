"""A faulty link between two of three coordinators, followed by the death of a coordinator."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from audit.driver.context import Context
from audit.driver.coordinator_faults import wait_for_coordinators
from audit.driver.membership_faults import wait_for_voters
from audit.driver.network import Link
from audit.driver.network_faults import list_links
from audit.driver.simulated_load import create_submission

LINK_FAULT_S = 10
PROBE_COUNT = 32
PROBE_INTERVAL_S = 0.25


def probe_survivors(context: Context, random: Random, survivors: list[str], links: list[Link]) -> None:
    """Submits concurrently, so that a request that waits for the dead coordinator does not delay the next one."""
    nodes = [context.cluster.coordinators.index(name) for name in survivors]
    context.record.link_faults.append({"links": links, "surviving_nodes": nodes, "time": time.time()})
    with ThreadPoolExecutor(PROBE_COUNT * len(nodes)) as executor:
        for _ in range(PROBE_COUNT):
            for node in nodes:
                body = create_submission(random, None)
                executor.submit(context.client.send_once, "submit", "/v1/changes", body, body["id"], node)
            time.sleep(PROBE_INTERVAL_S)


def block_links_and_kill(context: Context, random: Random, links: list[Link], dying: str, restarts_peer: bool) -> None:
    """With restarts_peer, the other end of the link restarts first. A link between the survivors is restored."""
    cluster = context.cluster
    survivors = [name for name in cluster.coordinators if name != dying]
    with context.network.block_links(links):
        if restarts_peer:
            (peer,) = set(links[0]) - {dying}
            cluster.stop_nodes(peer)
            cluster.start_nodes(peer)
            wait_for_coordinators(context)
        time.sleep(LINK_FAULT_S)
        wait_for_voters(context, cluster.coordinators)
        # A paused process resets no connection, like a machine without power.
        cluster.signal_nodes(signal.SIGSTOP, dying)
        if dying in links[0]:
            probe_survivors(context, random, survivors, links)
    if dying not in links[0]:
        probe_survivors(context, random, survivors, links)
    cluster.stop_nodes(dying)
    cluster.start_nodes(dying)
    wait_for_coordinators(context)
    wait_for_voters(context, cluster.coordinators)


def kill_leader_after_link_fault(context: Context, random: Random) -> None:
    leader, follower, _ = wait_for_coordinators(context)
    block_links_and_kill(context, random, list_links([leader], [follower]), leader, False)


def kill_follower_after_restart_of_its_peer(context: Context, random: Random) -> None:
    _, dying, restarted = wait_for_coordinators(context)
    block_links_and_kill(context, random, list_links([dying], [restarted]), dying, True)


def kill_end_of_one_way_link(context: Context, random: Random) -> None:
    source, destination = random.sample(wait_for_coordinators(context), 2)
    dying = random.choice([source, destination])
    block_links_and_kill(context, random, [(source, destination)], dying, random.random() < 0.5)


def kill_relay(context: Context, random: Random) -> None:
    first, second, relay = random.sample(wait_for_coordinators(context), 3)
    block_links_and_kill(context, random, list_links([first], [second]), relay, False)


LINK_FAULTS = [
    kill_leader_after_link_fault,
    kill_follower_after_restart_of_its_peer,
    kill_end_of_one_way_link,
    kill_relay,
]
