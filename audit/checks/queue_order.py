"""The order of the pending changes after each event."""

from bisect import bisect_right

from audit.record import FINAL_TYPES, Json

INSERTION_TYPES = ("change_accepted", "change_released", "change_moved")


class QueueOrder:
    """A pending change is either queued or held. A held one has no index until it is released."""

    def __init__(self, events: list[Json]) -> None:
        self._cursors = [0]
        self._orders: list[list[str]] = [[]]
        self._held: list[frozenset[str]] = [frozenset()]
        for event in events:
            if event["type"] in (*INSERTION_TYPES, "change_held", *FINAL_TYPES):
                order = [change for change in self._orders[-1] if change != event["change"]]
                held = self._held[-1] - {event["change"]}
                if event["type"] in INSERTION_TYPES:
                    index = order.index(event["before"]) if event.get("before") in order else len(order)
                    order.insert(index, event["change"])
                self._cursors.append(event["cursor"])
                self._orders.append(order)
                self._held.append(held | {event["change"]} if event["type"] == "change_held" else held)

    def list_queued(self, cursor: int) -> list[str]:
        return self._orders[bisect_right(self._cursors, cursor) - 1]

    def get_held(self, cursor: int) -> frozenset[str]:
        return self._held[bisect_right(self._cursors, cursor) - 1]

    def list_predecessors(self, change: str, cursor: int) -> list[str]:
        """Returns an empty list if change is not queued at cursor."""
        order = self.list_queued(cursor)
        return order[: order.index(change)] if change in order else []
