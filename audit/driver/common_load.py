"""The clients that both modes use: readers and users without permission."""

import itertools
from random import Random

from audit.driver.client import Client
from audit.driver.context import Context


def create_id(random: Random, prefix: str = "change") -> str:
    return f"{prefix}-{random.getrandbits(40):010x}"


def choose_targets(random: Random, targets: list[str]) -> list[str]:
    """Chooses one or two targets. Those with a low index are the most frequent."""
    weights = [1 / (index + 4) for index in range(len(targets))]
    return sorted(set(random.choices(targets, weights, k=random.randint(1, 2))))


def choose_recent_change(context: Context, random: Random) -> str:
    changes = [request["subject"] for request in context.record.requests[-300:] if request["operation"] == "submit"]
    return random.choice(changes or ["never-submitted"])


def cancel_change(context: Context, change: str, delay_s: float) -> None:
    context.load_ended.wait(delay_s)
    context.client.send_with_retries("cancel", f"/v1/changes/{change}/cancel", {}, change)


def read_state(context: Context, random: Random) -> None:
    """Reads mostly from one coordinator, so that a paused one does not block every reader."""
    while not context.load_ended.is_set():
        node = random.randrange(len(context.client.addresses))
        for _ in range(30):
            change = choose_recent_change(context, random)
            paths = {"read_change": f"/v1/changes/{change}", "read_queue": "/v1/queue", "list": "/v1/changes?limit=10"}
            operation = random.choice(list(paths))
            context.client.send_once(operation, paths[operation], subject=change, node=node)
            if context.load_ended.wait(0.08):
                return


def send_forbidden_requests(context: Context, random: Random) -> None:
    tokens = [context.cluster.read_token(path) for path in ("users/guest/client.yaml", "worker-1/worker.yaml")]
    clients = itertools.cycle(Client(context.client.addresses, token, context.record) for token in tokens)
    while not context.load_ended.wait(1):
        path = random.choice(["/v1/queue/resume", f"/v1/changes/{choose_recent_change(context, random)}/cancel"])
        next(clients).send_once("forbidden", path, {})
