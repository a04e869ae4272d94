"""Rules versions, changes of the coordinators, and restarts beside a dead one."""

from audit.checks.history import ABSENT, History
from audit.checks.promises import Cases, Promise


def check_rules_versions(history: History) -> Cases:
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


def check_recoveries(history: History) -> Cases:
    """check_releases finds a reused build id, and check_slot_lifetimes a build that outlasts the placeholder."""
    settings = history.record.settings
    for opening, closing in history.recovery_placeholders:
        delay_s = history.get_delivery_time(closing) - opening["time_s"]
        has_waited = closing is not ABSENT and delay_s >= settings["lease_duration"] + settings["lease_margin"]
        yield Promise.RECOVERY_EPOCH, has_waited, (opening, closing)
        old_sessions = {
            event["session"] for event in history.select_events("session_opened") if event["cursor"] < opening["cursor"]
        }
        for build, funding in history.funded.items():
            if funding["cursor"] < opening["cursor"]:
                is_valid = history.finished[build]["time_s"] <= opening["time_s"]
            else:
                is_valid = funding["cursor"] > closing["cursor"] and funding["session"] not in old_sessions
            yield Promise.RECOVERY_EPOCH, is_valid, (funding, opening, closing)


CHECKS = [check_rules_versions, check_memberships, check_recoveries]
