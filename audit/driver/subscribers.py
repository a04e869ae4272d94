"""Clients that follow the event log during the faults."""

import json
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from random import Random

from audit.driver.client import TRANSPORT_ERRORS
from audit.driver.context import Context
from audit.driver.tasks import Task


def poll_events(node: int, context: Context) -> None:
    """One of these runs per coordinator, so the first delivery of an event closely follows its commit."""
    deliveries = context.record.deliveries.setdefault(f"long poll of coordinator-{node + 1}", [])
    cursor = 0
    while not context.run_ended.wait(0.02):
        status, page = context.client.send_unrecorded(node, f"/v1/events?cursor={cursor}&wait_ms=500")
        if status == 200:
            for event_cursor, event in enumerate(page["events"], page["next_cursor"] - len(page["events"]) + 1):
                deliveries.append({"cursor": event_cursor, "event": event, "time": time.time()})
            cursor = page["next_cursor"]


def stream_events(context: Context, random: Random) -> None:
    """Resumes on a random coordinator after each disconnection."""
    deliveries = context.record.deliveries.setdefault("stream", [])
    while not context.run_ended.wait(0.2):
        headers = {**context.client.headers, "Accept": "text/event-stream"}
        headers["Last-Event-ID"] = str(deliveries[-1]["cursor"] if deliveries else 0)
        try:
            with context.client.open_connection(random.randrange(len(context.client.addresses))) as connection:
                connection.request("GET", "/v1/events/stream", headers=headers)
                fields: dict[bytes, bytes] = {}
                for line in connection.getresponse():
                    if context.run_ended.is_set():
                        return
                    name, _, value = line.strip().partition(b":")
                    fields[name] = value
                    if not line.strip() and b"data" in fields:
                        event = json.loads(fields.pop(b"data"))
                        deliveries.append({"cursor": int(fields[b"id"]), "event": event, "time": time.time()})
        except TRANSPORT_ERRORS:
            continue


@contextmanager
def follow_events(context: Context, random: Random, services: Sequence[Task] = ()) -> Iterator[None]:
    """Also runs services, which like the subscribers outlast the load."""
    node_count = len(context.client.addresses)
    context.run_ended.clear()
    with ThreadPoolExecutor(node_count + 1 + len(services)) as executor:
        futures = [executor.submit(poll_events, node, context) for node in range(node_count)]
        futures += [executor.submit(task, context, Random(random.random())) for task in (stream_events, *services)]
        try:
            yield
        finally:
            context.run_ended.set()
    for future in futures:
        future.result()
