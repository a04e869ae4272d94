"""Progress while a minority is unreachable, and during an upgrade."""

import math

from audit.checks.history import History
from audit.checks.promises import Cases, Promise

# Twice the worst failover time that docs/internals/testing.md allows.
FAILOVER_TIMEOUT_S = 10
LINK_FAULT_TIMEOUT_S = 5


def list_committed_types(history: History, start: float, end: float) -> set[str]:
    return {
        event["type"] for event in history.events if start < event["time_s"] and history.get_delivery_time(event) < end
    }


def check_minority_outages(history: History) -> Cases:
    for outage in history.record.minority_outages:
        deadline = outage["start"] + FAILOVER_TIMEOUT_S
        if deadline <= outage["end"]:
            yield Promise.MINORITY_OUTAGE, bool(list_committed_types(history, outage["start"], deadline)), outage


def check_link_faults(history: History) -> Cases:
    submissions = [request for request in history.select_requests("submit") if request["status"] == 200]
    for fault in history.record.link_faults:
        for node in fault["surviving_nodes"]:
            ends = (entry["end"] for entry in submissions if entry["node"] == node and entry["start"] > fault["time"])
            delay_s = min(ends, default=math.inf) - fault["time"]
            yield Promise.LINK_FAULT, delay_s <= LINK_FAULT_TIMEOUT_S, f"node {node} took {delay_s:.3f} s: {fault}"


def check_upgrade_stages(history: History) -> Cases:
    for stage in history.record.upgrade_stages:
        types = list_committed_types(history, stage["start"], stage["end"])
        yield Promise.UPGRADE, {"change_accepted", "build_funded", "change_landed"} <= types, (stage, types)


CHECKS = [check_minority_outages, check_link_faults, check_upgrade_stages]
