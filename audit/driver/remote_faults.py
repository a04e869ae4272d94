"""Faults of the git remote."""

import time
from random import Random

from audit.driver.context import Context
from audit.driver.remote import TARGETS


def push_to_mainline(context: Context, random: Random) -> None:
    for target in random.sample(TARGETS[:6], 3):
        path = f"{target}/direct-{random.getrandbits(32)}.source"
        context.remote.push_directly({path: path})
        time.sleep(1)


def break_mainline(context: Context, random: Random) -> None:
    path = f"{random.choice(TARGETS[:4])}/direct.defect"
    context.remote.push_directly({path: path})
    time.sleep(random.choice([2, 12, 12]))
    context.remote.push_directly({path: None})


def disconnect_remote(context: Context, random: Random) -> None:
    context.remote.set_reachable(False)
    time.sleep(random.uniform(2, 6))
    context.remote.set_reachable(True)


REMOTE_FAULTS = [push_to_mainline, break_mainline, disconnect_remote]
