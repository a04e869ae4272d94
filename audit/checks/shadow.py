"""Compares the report of shadow mode with the merges on the host."""

from itertools import zip_longest

from audit.checks.history import History
from audit.checks.promises import Cases, Promise


def check_shadow_report(history: History) -> Cases:
    record = history.record
    merged = [(merge["number"], merge["commit"], merge["outcome"]) for merge in record.merges]
    reported = [(merge.get("pull_request"), merge["commit"], merge["outcome"]) for merge in record.reported_merges]
    for expected, actual in zip_longest(merged, reported):
        yield Promise.SHADOW_REPORT, expected == actual, f"expected {expected}, reported {actual}"
    if record.merges:
        yield Promise.SHADOW_READ_ONLY, not record.host_writes, record.host_writes


CHECKS = [check_shadow_report]
