"""Prints what a record contains and which promises it violates."""

from collections import Counter
from datetime import datetime, timezone
from enum import IntEnum

from audit.checks import check_record
from audit.record import Record

MAX_PRINTED_VIOLATIONS = 5


class Outcome(IntEnum):
    """The values are exit statuses."""

    PASSED = 0
    FAILED = 1
    INVALID = 3


def print_tallies(record: Record) -> None:
    tallies = {
        "faults": (fault["name"] for fault in record.faults),
        "responses": (request["response"].get("code", "ok") for request in record.requests),
        "changes": (change.get("verdict", {}).get("reason", change["state"]) for change in record.changes.values()),
        "events": (event["type"] for event in record.event_logs[0]),
    }
    for title, names in tallies.items():
        print(f"{title}: " + ", ".join(f"{count} {name}" for name, count in sorted(Counter(names).items())))


def print_report(record: Record) -> Outcome:
    print(f"\n{record.scenario}, {record.mode} mode")
    if record.abort_reason:
        print(f"The run was aborted, so its record is not checked.\n{record.abort_reason}")
    if record.clock_steps:
        for step in record.clock_steps:
            step_time = datetime.fromtimestamp(step["time"], timezone.utc)
            print(f"INVALID: the wall clock stepped by {step['size_s']:+.3f} s at {step_time:%H:%M:%S} UTC.")
        print("The checks compare times from different processes. Repeat the run with a clock that does not step.")
        return Outcome.INVALID
    if record.abort_reason:
        return Outcome.FAILED
    print_tallies(record)
    print(f"{'CASES':>8} {'VIOLATIONS':>10}  PROMISE")
    results = check_record(record)
    for promise, result in results.items():
        if result.case_count:
            print(f"{result.case_count:8} {len(result.violations):10}  {promise.value}")
        for violation in result.violations[:MAX_PRINTED_VIOLATIONS]:
            print(f"{'':23}{violation:.500}")
    return Outcome.FAILED if any(result.violations for result in results.values()) else Outcome.PASSED
