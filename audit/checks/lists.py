"""Requires each filtered list to equal the queue at one instant during its request."""

from functools import cache
from urllib.parse import parse_qsl

from audit.checks.history import History
from audit.checks.promises import Cases, Promise
from audit.record import Json


def select_changes(history: History, filters: dict[str, str]) -> list[str]:
    """Applies the filters author and target."""
    return [
        change
        for change, event in history.accepted.items()
        if ("target" not in filters or filters["target"] in event["targets"])
        and ("author" not in filters or filters["author"] == history.record.changes.get(change, {}).get("author"))
    ]


def list_expected_changes(history: History, changes: list[str], filters: dict[str, str], cursor: int) -> list[Json]:
    accepted = [change for change in changes if history.accepted[change]["cursor"] <= cursor]
    final = [change for change in accepted if history.resolved[change]["cursor"] <= cursor]
    final.sort(key=lambda change: -history.resolved[change]["cursor"])
    matching, pending = set(accepted), [*history.order.list_queued(cursor), *history.order.get_held(cursor)]
    rows = [{"id": change, "state": "pending"} for change in pending if change in matching]
    if "target" not in filters:
        rows += [{"id": change, "state": history.get_final_state(change)} for change in final]
    return [row for row in rows if filters.get("state", row["state"]) == row["state"]]


def is_first_page(response: Json, expected_rows: list[Json], limit: int, held: frozenset[str]) -> bool:
    """A held change may be at any index among the pending ones."""
    rows = [{"id": change["id"], "state": change["state"]} for change in response["changes"]]
    remaining_rows = list(expected_rows)
    for row in rows:
        if row not in (remaining_rows if row["id"] in held else remaining_rows[:1]):
            return False
        remaining_rows.remove(row)
    return len(rows) == len(expected_rows[:limit]) and ("next_cursor" in response or not remaining_rows)


def check_filtered_lists(history: History) -> Cases:
    select_by_query = cache(lambda query: select_changes(history, dict(parse_qsl(query))))
    for request in history.select_requests("filtered_list"):
        if request["status"] != 200:
            continue
        filters, changes = dict(parse_qsl(request["subject"])), select_by_query(request["subject"])
        cursors = history.get_possible_cursors(request["start"], request["end"])
        is_expected = any(
            is_first_page(
                request["response"],
                list_expected_changes(history, changes, filters, cursor),
                int(filters["limit"]),
                history.order.get_held(cursor),
            )
            for cursor in cursors
        )
        yield Promise.LIST_FILTERS, is_expected, (f"no cursor in {cursors} matches", request)


CHECKS = [check_filtered_lists]
