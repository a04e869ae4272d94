"""Clients that reach and exceed the limits of docs/reference/http-api.md."""

from collections.abc import Callable
from random import Random

from audit.driver.client import PaddedBody
from audit.driver.common_load import choose_targets, create_id
from audit.driver.context import Context
from audit.driver.simulated_load import TARGETS
from audit.record import Json

LIMIT_SETTINGS = {
    "simulated": {"max_pending_changes": 60, "max_targets_per_change": 200},
    "git": {"max_pending_changes": 8},
}
MAX_BATCH_SIZE = 1000
# Each limit, with a function that extends a valid submission to a given size.
SIZE_LIMITS: list[tuple[int, Callable[[Json, int], Json]]] = [
    (4 << 20, PaddedBody),
    (200, lambda body, size: {**body, "id": body["id"].ljust(size, "x")}),
    (320, lambda body, size: {**body, "author": "x" * size}),
    (1000, lambda body, size: {**body, "title": "\U00020000" * (size // 2) + "x" * (size % 2)}),
    (1000, lambda body, size: {**body, "targets": ["x" * size]}),
    (
        LIMIT_SETTINGS["simulated"]["max_targets_per_change"],
        lambda body, size: {**body, "targets": [f"{body['id']}-{index}" for index in range(size)]},
    ),
]


def create_plain_submission(random: Random) -> Json:
    return {"id": create_id(random), "targets": choose_targets(random, TARGETS), "simulation": {"duration_s": 1}}


def submit_large_changes(context: Context, random: Random) -> None:
    client = context.client
    while not context.load_ended.wait(random.uniform(1, 3)):
        for limit, extend_body in SIZE_LIMITS:
            for size in (limit, limit + 1):
                body = extend_body(create_plain_submission(random), size)
                request = client.send_with_retries("submit", "/v1/changes", body, body["id"])
                request.update(size=size, limit=limit)
        changes = [create_plain_submission(random) for _ in range(MAX_BATCH_SIZE + 1)]
        request = client.send_with_retries("large_batch", "/v1/change-batches", {"changes": changes}, changes[0]["id"])
        request.update(size=len(changes), limit=MAX_BATCH_SIZE)


def submit_bursts(context: Context, random: Random) -> None:
    """Fills the queue, and never repeats a submission, so a refused change must stay absent."""
    while not context.load_ended.wait(random.uniform(10, 20)):
        node = random.randrange(len(context.client.addresses))
        for _ in range(2 * context.record.settings["max_pending_changes"]):
            body = create_plain_submission(random)
            if context.client.send_once("submit", "/v1/changes", body, body["id"], node)["status"] not in (200, 429):
                break


def repeat_accepted_submissions(context: Context, random: Random) -> None:
    path = "/v1/branch-submissions" if context.record.mode == "git" else "/v1/changes"
    while not context.load_ended.wait(0.3):
        requests = [
            request
            for request in context.record.requests[-1000:]
            if request["operation"] == "submit" and request["response"].get("id") == request["subject"]
        ]
        if requests:
            request = random.choice(requests)
            context.client.send_once("submit", path, dict(request["body"]), request["subject"])
