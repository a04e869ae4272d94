"""Edits of a record, with which tests plant violations."""

from collections.abc import Callable

from audit.record import Json, Record
from audit.tests.example_record import create_event

Mutation = Callable[[Record], object]


def find_entry(entries: list[Json], **fields: object) -> Json:
    return next(entry for entry in entries if fields.items() <= entry.items())


def edit_event(event_time_s: float, **fields: object) -> Mutation:
    return lambda record: find_entry(record.event_logs[0], time_s=event_time_s).update(fields)


def edit_request(operation: str, /, **fields: object) -> Mutation:
    return lambda record: find_entry(record.requests, operation=operation).update(fields)


def edit_response(operation: str, **fields: object) -> Mutation:
    return lambda record: find_entry(record.requests, operation=operation)["response"].update(fields)


def edit_submission(change: str, **fields: object) -> Mutation:
    return lambda record: find_entry(record.requests, operation="submit", subject=change).update(fields)


def edit_activity(line_type: str, **fields: object) -> Mutation:
    return lambda record: find_entry(record.activity["w"], type=line_type).update(fields)


def edit_execution(**fields: object) -> Mutation:
    return lambda record: record.executions[0].update(fields)


def insert_event(time_s: float, event_type: str, **fields: object) -> Mutation:
    def mutate_record(record: Record) -> None:
        record.event_logs[0].append(create_event(time_s, event_type, **fields))
        record.event_logs[0].sort(key=lambda event: event["time_s"])

    return mutate_record


def fund_build(time_s: float, head: str, **fields: object) -> Mutation:
    defaults = {"build": "b9", "kind": "speculative", "assumes_landed": [], "assumes_not_landed": []}
    return insert_event(time_s, "build_funded", head=head, **{**defaults, **fields})


def combine_mutations(*mutations: Mutation) -> Mutation:
    return lambda record: [mutate_record(record) for mutate_record in mutations]
