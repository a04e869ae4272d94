"""Urgent changes, their moves, and the pause during which only they land."""

from audit.checks.history import History
from audit.checks.promises import Cases, Promise
from audit.record import FINAL_TYPES, Json

# Moves within this time count as one, so the limit of two cannot apply to a younger change.
MOVE_ROUND_S = 300


class UrgencyState:
    def __init__(self, history: History) -> None:
        self._history = history
        self.urgent: set[str] = set()
        self.pause: Json = {}
        self.landing: set[str] = set()

    def apply_event(self, event: Json) -> None:
        event_type, change = event["type"], event.get("change", "")
        if event_type == "urgency_changed":
            (self.urgent.add if event["urgent"] else self.urgent.discard)(change)
        elif event_type in ("landing_paused", "landing_resumed"):
            self.pause = event if event_type == "landing_paused" else {}
        elif event_type in ("landing_begun", "landing_abandoned"):
            self.landing = set(event.get("changes", []))
        elif event_type in FINAL_TYPES:
            self.urgent.discard(change)
            self.landing.discard(change)

    def list_urgent_stacks(self) -> set[str]:
        return self.urgent.union(*map(self._history.list_ancestors, self.urgent))

    def list_unpassed_changes(self, change: str, event: Json) -> list[str]:
        """Returns the conflicting changes that the urgent change should precede after event, but follows."""
        history, exempt = self._history, self.list_urgent_stacks()
        others = [other for other in history.order.list_predecessors(change, event["cursor"]) if other not in exempt]
        if not self.pause and any(
            event["time_s"] - history.accepted[other]["time_s"] > MOVE_ROUND_S for other in others
        ):
            return []
        return [other for other in others if history.share_target(change, other)]


def check_urgency(history: History) -> Cases:
    state = UrgencyState(history)
    awaiting_move: set[str] = set()
    for event in history.events:
        if event["type"] == history.landing_type and state.pause.get("allow_urgent"):
            changes = event.get("changes") or [event["change"]]
            yield Promise.URGENT_PAUSE, state.list_urgent_stacks().issuperset(changes), event
        if (event["type"], event.get("reason")) == ("change_held", "suspected"):
            yield Promise.URGENT_SUSPECT, event["change"] not in state.urgent, event
        state.apply_event(event)
        if event["type"] in ("urgency_changed", "change_released"):
            awaiting_move.add(event["change"])
        awaiting_move &= state.urgent
        if event["cursor"] == history.get_commit_end(event) and not state.landing:
            held = history.order.get_held(event["cursor"])
            for change in awaiting_move - held:
                unpassed = state.list_unpassed_changes(change, event)
                yield Promise.URGENT_ORDER, not unpassed, (change, unpassed, event)
            awaiting_move &= held


def check_stack_order(history: History) -> Cases:
    for event in history.select_events("change_moved"):
        order = history.order.list_queued(history.get_commit_end(event))
        indexes = {change: index for index, change in enumerate(order)}
        parents = {change: history.accepted[change].get("parent", "") for change in order}
        inverted = [
            change
            for change, parent in parents.items()
            if event["change"] in (change, parent) and indexes.get(parent, -1) > indexes[change]
        ]
        yield Promise.STACK_ORDER, not inverted, (inverted, event)


def check_urgent_fixes(history: History) -> Cases:
    """The operator sends read_fix for a valid urgent change just before it ends the pause."""
    for request in history.select_requests("read_fix"):
        if request["status"] == 200:
            yield Promise.URGENT_PAUSE, request["response"]["state"] == "landed", request


CHECKS = [check_urgency, check_stack_order, check_urgent_fixes]
