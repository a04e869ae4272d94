"""The tokens of users."""

from audit.checks.history import History
from audit.checks.promises import Cases, Promise

EXPECTED_STATUSES = {"valid_token": 200, "sign_out": 200, "revoked_token": 401}


def check_user_tokens(history: History) -> Cases:
    for request in history.select_requests(*EXPECTED_STATUSES):
        if 0 < request["status"] < 429:
            yield Promise.USER_TOKEN, request["status"] == EXPECTED_STATUSES[request["operation"]], request


CHECKS = [check_user_tokens]
