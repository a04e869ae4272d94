"""Failing workers, outages of all builds, and targets that break without a push."""

import time
from random import Random

from audit.driver.cluster import WORKERS
from audit.driver.context import Context
from audit.driver.remote import TARGETS
from audit.driver.simulated_load import create_submission

INCIDENT_S = 15
INCIDENT_PERIOD_S = 40


def set_build_flags(context: Context, *names: str, duration_s: float = INCIDENT_S) -> None:
    for name in names:
        context.get_flag_file(name).touch()
    time.sleep(duration_s)
    for name in names:
        context.get_flag_file(name).unlink()


def fail_worker_builds(context: Context, random: Random) -> None:
    set_build_flags(context, f"exit-1-{random.choice(WORKERS)}")


def fail_builds_of_two_workers(context: Context, random: Random) -> None:
    set_build_flags(context, *(f"exit-1-{worker}" for worker in random.sample(WORKERS, 2)))


def lose_worker_builds(context: Context, random: Random) -> None:
    set_build_flags(context, f"exit-75-{random.choice(WORKERS)}")


def fail_all_builds(context: Context, random: Random) -> None:
    set_build_flags(context, "exit-1-all")


def fail_all_builds_briefly(context: Context, random: Random) -> None:
    """Lasts about as long as one build, so it may end before the queue detects it."""
    set_build_flags(context, "exit-1-all", duration_s=random.uniform(0.5, 3))


def lose_all_builds(context: Context, random: Random) -> None:
    set_build_flags(context, "exit-75-all")


def break_target(context: Context, random: Random) -> None:
    set_build_flags(context, f"break-{random.choice(TARGETS[:4])}")


def submit_with_incidents(context: Context, random: Random) -> None:
    """Each simulated change carries the same schedule, in which outages alternate with a broken target."""
    body = None
    while not context.load_ended.wait(random.uniform(0, 1.2)):
        body = create_submission(random, body)
        current_index = int(time.time() / INCIDENT_PERIOD_S)
        incidents = [
            {"start_s": offset * INCIDENT_PERIOD_S, "end_s": offset * INCIDENT_PERIOD_S + INCIDENT_S}
            | ({"target": TARGETS[0]} if (current_index + offset) % 2 else {})
            for offset in range(10)
        ]
        farm = {"mainline_check_s": 1, "origin_ms": current_index * INCIDENT_PERIOD_S * 1000, "incidents": incidents}
        body["simulation"]["environment"] = {"farm": farm}
        context.client.send_with_retries("submit", "/v1/changes", body, body["id"])


BUILD_FAULTS = [
    fail_worker_builds,
    fail_builds_of_two_workers,
    lose_worker_builds,
    fail_all_builds,
    fail_all_builds_briefly,
    lose_all_builds,
    break_target,
]
