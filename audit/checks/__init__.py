"""Checks a record against the promises."""

from dataclasses import dataclass, field

from audit.checks import (
    availability,
    budget,
    controls,
    credentials,
    dispatch,
    executions,
    incidents,
    jobs,
    landing,
    limits,
    lists,
    membership,
    pull_requests,
    queues,
    quorum,
    reads,
    repository,
    required_jobs,
    restore,
    shadow,
    suspects,
    urgency,
    verdicts,
    writes,
)
from audit.checks.history import History
from audit.checks.promises import Cases, Promise
from audit.record import Record

MODULES = [
    availability,
    budget,
    controls,
    credentials,
    dispatch,
    executions,
    incidents,
    jobs,
    landing,
    limits,
    lists,
    membership,
    pull_requests,
    quorum,
    reads,
    repository,
    required_jobs,
    restore,
    shadow,
    suspects,
    urgency,
    verdicts,
    writes,
]
# In shadow mode the host merges, so mergeq pushes nothing, and it cancels changes to follow the host's order.
LIVE_MODE_CHECKS = [*repository.CHECKS, executions.check_caches, writes.check_cancellations]


@dataclass
class Result:
    case_count: int = 0
    violations: list[str] = field(default_factory=list)


def check_single_queue(record: Record) -> Cases:
    history = History(record)
    for check in (check for module in MODULES for check in module.CHECKS):
        if not (record.merges and check in LIVE_MODE_CHECKS):
            yield from check(history)


def check_record(record: Record) -> dict[Promise, Result]:
    results = {promise: Result() for promise in Promise}
    for promise, is_satisfied, evidence in (queues.check_queues if record.queues else check_single_queue)(record):
        results[promise].case_count += 1
        if not is_satisfied:
            results[promise].violations.append(str(evidence))
    return results
