"""P3 and the refunds of P5."""

from bisect import bisect_left, bisect_right

from audit.checks.history import CLOCK_TOLERANCE_S, History
from audit.checks.promises import Cases, Promise

REFUND_TIMEOUT_S = 2
# A worker changes coordinator after 2 s, with a backoff of at most 1 s.
RECONNECT_S = 3


def check_budget(history: History) -> Cases:
    times, effective_budgets = [], []
    budget = slot_count = effective_budget = 0
    for event in history.slot_events:
        budget = event.get("budget", budget)
        if event["type"] == "build_funded":
            slot_count += 1
            yield Promise.LEDGER_BUDGET, slot_count <= budget, event
        elif event["type"] == "build_finished":
            slot_count -= 1
        effective_budget = max(budget, min(effective_budget, slot_count))
        times.append(event["time_s"])
        effective_budgets.append(effective_budget)

    delivery_times = [history.get_delivery_time(event) for event in history.slot_events]
    for runs in (history.runs, history.record.executions):
        ends = sorted(run["end"] for run in runs)
        for start_count, start in enumerate(sorted(run["start"] for run in runs), 1):
            running_count = start_count - bisect_right(ends, start)
            first_index = max(0, bisect_left(delivery_times, start - CLOCK_TOLERANCE_S) - 1)
            limit = max(effective_budgets[first_index : bisect_right(times, start + CLOCK_TOLERANCE_S)], default=0)
            yield Promise.WORKER_BUDGET, running_count <= limit, f"{running_count} builds at {start}, budget {limit}"


def check_slot_lifetimes(history: History) -> Cases:
    for run in history.runs + history.record.executions:
        funded_s = history.slot_funded[run["build"]]["time_s"]
        released_s = history.get_delivery_time(history.get_slot_release(run["build"]))
        holds_slot = funded_s - CLOCK_TOLERANCE_S <= run["start"] and run["end"] <= released_s + CLOCK_TOLERANCE_S
        evidence = f"{run['build']} ran from {run['start']} to {run['end']}; slot from {funded_s} to {released_s}"
        yield Promise.HOLDS_SLOT, holds_slot, evidence


def check_refunds(history: History) -> Cases:
    coordinator_faults = [fault for fault in history.record.faults if fault["scope"] == "coordinators"]
    transports = history.record.deliveries.values()
    subscription_s = min((deliveries[0]["time"] for deliveries in transports if deliveries), default=0)
    for run in history.runs:
        faults = coordinator_faults + [
            fault for fault in history.record.worker_outages if fault["worker"] == run["worker"]
        ]
        if run["result"] and not any(
            fault["start"] - REFUND_TIMEOUT_S <= run["stop"] <= fault["end"] + RECONNECT_S for fault in faults
        ):
            release = history.slot_finished[run["build"]]
            delay_s = history.get_delivery_time(release) - run["stop"]
            if run["stop"] < subscription_s:
                # The mainline's first check can stop before the subscribers start. Until then, only the log has a time.
                delay_s = max(release["time_s"] - run["stop"], history.get_delivery_time(release) - subscription_s)
            yield Promise.REFUND, delay_s <= REFUND_TIMEOUT_S, f"{run['build']} released {delay_s:.3f} s after its stop"


CHECKS = [check_budget, check_slot_lifetimes, check_refunds]
