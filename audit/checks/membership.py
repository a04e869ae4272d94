"""Rules versions, changes of the coordinators, and restarts beside a dead one."""

from audit.checks.history import History, needs_new_rules
from audit.checks.promises import Cases, Promise


def check_rules_versions(history: History) -> Cases:
    if history.record.upgrade_times:
        first_event = next(filter(needs_new_rules, history.events), None)
        is_after_upgrade = first_event is not None and history.get_delivery_time(first_event) > history.old_rules_end_s
        yield Promise.RULES_VERSION, is_after_upgrade, f"the first event of rules version 2 is {first_event}"
    for request in history.select_requests("new_rules"):
        if request["status"]:
            yield Promise.RULES_VERSION, request["status"] == 503, request
    differences = [line for line in history.record.logged_errors if "digest" in line.lower()]
    yield Promise.SAME_STATE, not differences, differences


def check_memberships(history: History) -> Cases:
    record = history.record
    for restart in record.restarts:
        yield Promise.DEAD_COORDINATOR, restart["is_ready"], restart
    for membership in record.memberships:
        yield Promise.MEMBERSHIP, sorted(membership["voters"]) == sorted(membership["expected_voters"]), membership
    for node in record.required_exits:
        if node["cause"] == "removed":
            yield Promise.MEMBERSHIP, node["exit_status"] is not None, node
        else:
            yield Promise.RULES_VERSION, node["exit_status"] not in (None, 0), node


CHECKS = [check_rules_versions, check_memberships]
