"""Indexes a record by change and by build."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import accumulate

from audit.checks.discarded_period import (
    count_restored_events,
    remove_cursor_offsets,
    remove_discarded_period,
)
from audit.checks.queue_order import QueueOrder
from audit.record import FINAL_TYPES, Json, Record

JOB_SLOT_TYPES = {"job_started": "build_funded", "job_finished": "build_finished"}
# Blocks all funding after a recovery or a restore, until the leases of the previous epoch have ended.
PLACEHOLDER_SESSION = "previous-epoch"
# Stands for an event that never happened: it is later than every other.
ABSENT: Json = {"cursor": math.inf, "time_s": math.inf, "type": "absent", "result": None}
# A list shows no hold_reason for these, because clients of release 0.5 refuse an unknown value.
UNLISTED_HOLDS = ("unverified", "deferred", "contained")
# The allowed difference between a worker's time and the wall clock.
CLOCK_TOLERANCE_S = 0.02


class EventIndex(dict[str, Json]):
    def __missing__(self, key: str) -> Json:
        return ABSENT


def index_events(events: list[Json], key: str, *types: str) -> EventIndex:
    index = EventIndex()
    for event in events:
        if event["type"] in types:
            index.setdefault(event[key], event)
    return index


def get_members(funding: Json) -> list[str]:
    """Returns the changes that a build tests. Only a group lists them."""
    return funding.get("members", [funding.get("head", "")])


class History:
    def __init__(self, record: Record) -> None:
        # After a restore, only full_record has the period that the restore discarded.
        self.full_record = record
        record = remove_cursor_offsets(record)
        self.record = record = remove_discarded_period(record) if record.restore else record
        self.events = [{**event, "cursor": cursor} for cursor, event in enumerate(record.event_logs[0], 1)]
        self.order = QueueOrder(self.events)
        self._commit_ends = {event["time_s"]: event["cursor"] for event in self.events}
        self.requests = [part for request in record.requests for part in (request, *split_batch(request))]
        self.accepted = index_events(self.events, "change", "change_accepted")
        self.resolved = index_events(self.events, "change", *FINAL_TYPES)
        self.landed = index_events(self.events, "change", "change_landed")
        self.changes_with_unlisted_holds = {
            event["change"] for event in self.select_events("change_held") if event.get("reason") in UNLISTED_HOLDS
        }
        self.funded = index_events(self.events, "build", "build_funded")
        self.cancel_requested = index_events(self.events, "build", "build_cancel_requested")
        self.finished = index_events(self.events, "build", "build_finished")
        # A build with required jobs holds no slot. Each job does, under the build id that workers and commands see.
        self._job_slots: dict[str, list[str]] = defaultdict(list)
        for event in self.select_events("job_started"):
            self._job_slots[event["build"]].append(event["run"])
        self.slot_events = [event for event in map(self._convert_job_event, self.events) if self._has_slot(event)]
        self.slot_funded = index_events(self.slot_events, "build", "build_funded")
        self.slot_finished = index_events(self.slot_events, "build", "build_finished")
        self.runs = [run for worker, lines in record.activity.items() for run in list_runs(worker, lines)]
        self.run_by_build = {run["build"]: run for run in self.runs}
        self._delivery_times: dict[float, list[float]] = defaultdict(list)
        for delivery in (delivery for transport in record.deliveries.values() for delivery in transport):
            self._delivery_times[delivery["cursor"]].append(delivery["time"])
        self._earliest_commit_times = [event["time_s"] - CLOCK_TOLERANCE_S for event in self.events]
        self._latest_commit_times = list(accumulate(map(self.get_delivery_time, self.events), max))
        self.recovery_placeholders = [self._find_placeholder(time_s) for time_s in record.recovery_times]
        self.restored_event_count = count_restored_events(record)
        self.landing_type = "landing_begun" if record.mode == "git" else "change_landed"
        # The pause that the restore itself began, if any.
        self.restore_pause = next(
            (
                event
                for event in self.select_events("landing_paused")
                if record.restore and event["cursor"] > self.restored_event_count and event["actor"] != "admin"
            ),
            None,
        )
        self.commits_before_restore = self.full_record.mainline[: record.restore.get("commit_count", 0)]
        # The changes that a restored queue landed because the previous epoch had pushed them.
        self.reconciled_changes = {
            commit["change"]
            for commit in self.commits_before_restore
            if self.accepted[commit["change"]]["cursor"]
            <= self.restored_event_count
            < self.resolved[commit["change"]]["cursor"]
        }

    def _convert_job_event(self, event: Json) -> Json:
        if event["type"] not in JOB_SLOT_TYPES:
            return event
        funding = self.funded[event["build"]] if event["type"] == "job_started" else {}
        return {**funding, **event, "type": JOB_SLOT_TYPES[event["type"]], "build": event["run"]}

    def _has_slot(self, event: Json) -> bool:
        return event["type"] not in JOB_SLOT_TYPES.values() or event["build"] not in self._job_slots

    def list_slots(self, build: str) -> list[str]:
        """Returns the ids of the build's jobs, or its own id if it has none."""
        return self._job_slots.get(build, [build])

    def list_deciding_slots(self, build: str) -> list[str]:
        """Omits a job's run that was lost or cancelled if the job ran again."""
        slots = self.list_slots(build)
        latest_slots = {self.slot_funded[slot].get("job"): slot for slot in slots}.values()
        return [
            slot
            for slot in slots
            if slot in latest_slots or self.slot_finished[slot]["result"] not in ("lost", "cancelled")
        ]

    def _find_placeholder(self, start_s: float) -> tuple[Json, Json]:
        """Returns the events that open and close the first session PLACEHOLDER_SESSION after start_s."""
        events = (
            event
            for event in self.select_events("session_opened", "session_closed")
            if event["session"] == PLACEHOLDER_SESSION and event["time_s"] > start_s
        )
        opening = next((event for event in events if event["type"] == "session_opened"), ABSENT)
        return opening, next(events, ABSENT)

    def select_events(self, *types: str) -> list[Json]:
        return [event for event in self.events if event["type"] in types]

    def select_requests(self, *operations: str) -> list[Json]:
        return [request for request in self.requests if request["operation"] in operations]

    def get_delivery_time(self, event: Json) -> float:
        """Returns an upper bound of the event's commit time. Its time_s is only a lower bound."""
        return min(self._delivery_times[event["cursor"]], default=math.inf)

    def get_possible_cursors(self, start: float, end: float) -> range:
        """Returns every length that the log may have had between the two times."""
        return range(bisect_left(self._latest_commit_times, start), bisect_right(self._earliest_commit_times, end) + 1)

    def get_commit_end(self, event: Json) -> int:
        """Returns the cursor of the last event with the same time_s."""
        return self._commit_ends[event["time_s"]]

    def get_slot_release(self, build: str) -> Json:
        """Returns the event from which the build's slot can be funded again."""
        finish = self.slot_finished[build]
        for opening, closing in self.recovery_placeholders:
            if opening["time_s"] == finish["time_s"] and opening["cursor"] < finish["cursor"]:
                return closing
        return finish

    def list_ancestors(self, change: str) -> list[str]:
        ancestors = []
        while change := self.accepted[change].get("parent", ""):
            ancestors.append(change)
        return ancestors

    def overlaps_coordinator_fault(self, interval: Json) -> bool:
        return any(
            fault["scope"] == "coordinators" and fault["start"] <= interval["end"] and interval["start"] <= fault["end"]
            for fault in self.record.faults
        )

    def get_last_member(self, change: str) -> str:
        """Returns the change that landed last from the build of the landed change. The build tested its tree."""
        build = self.landed[change].get("build")
        members = [other for other in get_members(self.funded[build or ""]) if self.landed[other].get("build") == build]
        return max(members, key=lambda member: self.landed[member]["cursor"], default=change)

    def get_final_state(self, change: str) -> str:
        return self.resolved[change]["type"].removeprefix("change_")

    def get_branch_commit(self, change: str) -> Json:
        return self.record.branch_commits[self.record.changes[change]["branch"]["commit"]]

    def share_target(self, first_change: str, second_change: str) -> bool:
        first, second = (self.accepted[change]["targets"] for change in (first_change, second_change))
        return "*" in first or "*" in second or not set(first).isdisjoint(second)


def split_batch(request: Json) -> list[Json]:
    """Returns one submit request for each change that a batch's response acknowledges."""
    if (request["operation"], request["status"]) != ("submit_batch", 200):
        return []
    return [
        {**request, "operation": "submit", "subject": body["id"], "body": body, "response": result}
        for body, result in zip(request["body"]["changes"], request["response"]["results"])
        if "error" not in result
    ]


def list_runs(worker: str, lines: list[Json]) -> list[Json]:
    """Extends each build_started line with worker, start, stop, result, and the end that formats.md defines."""
    runs: list[Json] = []
    running: dict[str, Json] = {}
    lease_deadlines: dict[str, float] = defaultdict(float)
    for line in lines:
        time_s = line["time_ms"] / 1000
        if "lease_deadline_ms" in line:
            lease_deadlines[line["session"]] = max(lease_deadlines[line["session"]], line["lease_deadline_ms"] / 1000)
        if line["type"] == "build_started":
            running[line["build"]] = {**line, "worker": worker, "start": time_s, "stop": math.inf, "result": None}
            runs.append(running[line["build"]])
        elif line["type"] == "build_stopped" and line["build"] in running:
            running.pop(line["build"]).update(stop=time_s, result=line["result"])
        elif line["type"] == "worker_started":
            worker = line["worker"]
            while running:
                running.popitem()[1]["stop"] = time_s
    return [{**run, "end": min(run["stop"], lease_deadlines[run["session"]])} for run in runs]
