"""Checks a run with several queues against what the git server, the code host, the CI and the build command saw."""

from audit.checks.promises import Cases
from audit.checks.queues import builds, mainlines, outcomes
from audit.record import Record


def check_queues(record: Record) -> Cases:
    for module in (builds, mainlines, outcomes):
        for check in module.CHECKS:
            yield from check(record)
