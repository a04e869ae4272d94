"""Derives the record of the history that survives a restore, to which every promise still applies."""

from dataclasses import replace

from audit.record import CONTROL_OPERATIONS, CONTROL_TYPES, Json, Record


def count_restored_events(record: Record) -> int:
    """The restore's own events have the backup's time. They start with the placeholder session that precedes its pause."""
    if not record.restore:
        return 0
    events = [event for event in record.event_logs[0] if event["time_s"] < record.restore["stop_time"]]
    if not any(event.get("actor") == "restore" for event in events):
        return len(events)
    return max(index for index, event in enumerate(events) if event["type"] == "session_opened")


def get_restored_backup(record: Record) -> Json:
    return [backup for backup in record.backups if backup["exit_status"] == 0][-1]


def remove_discarded_responses(record: Record, restored_events: list[Json]) -> list[Json]:
    """A request that ended between the backup's start and the restore has an unknown outcome."""
    start, end = get_restored_backup(record)["start"], record.restore["stop_time"]
    control_count = sum(event["type"] in CONTROL_TYPES for event in restored_events)
    restored_controls = [
        request
        for request in record.requests
        if request["operation"] in CONTROL_OPERATIONS and request["status"] == 200
    ][:control_count]
    return [
        {**request, "status": 0, "response": {"code": "no_response"}}
        if start < request["end"] < end and request not in restored_controls
        else request
        for request in record.requests
    ]


def remove_cursor_offsets(record: Record) -> Record:
    """Converts cursors to indexes of the event log. They may jump once for each restore or recovery."""
    stream_offsets = {delivery["cursor"] - index for index, delivery in enumerate(record.deliveries["stream"], 1)}
    offsets = sorted(stream_offsets - {0})[: len(record.recovery_times) + bool(record.restore)]

    def convert_cursor(entry: Json, key: str) -> Json:
        offset = max((offset for offset in offsets if offset < entry.get(key, 0)), default=0)
        return {**entry, key: entry[key] - offset} if offset else entry

    return replace(
        record,
        requests=[
            {**request, "response": convert_cursor(request["response"], "event_cursor")} for request in record.requests
        ],
        deliveries={
            transport: [convert_cursor(delivery, "cursor") for delivery in deliveries]
            for transport, deliveries in record.deliveries.items()
        },
    )


def remove_discarded_period(record: Record) -> Record:
    event_count = count_restored_events(record)
    restored_events, new_events = record.event_logs[0][:event_count], record.event_logs[0][event_count:]
    restored_changes = {event["change"] for event in restored_events if event["type"] == "change_accepted"}
    new_sessions = {event["session"] for event in new_events if event["type"] == "session_opened"}
    restored_finishes = [event for event in restored_events if event["type"] in ("build_finished", "job_finished")]
    discarded_builds = {
        line["build"]
        for lines in record.activity.values()
        for line in lines
        if line["type"] == "build_started" and line["session"] not in new_sessions
    } - {event.get("run", event["build"]) for event in restored_finishes}
    old_deliveries = {
        f"{transport} before the restore": deliveries[:event_count]
        for transport, deliveries in record.restore["deliveries"].items()
    }
    return replace(
        record,
        requests=remove_discarded_responses(record, restored_events),
        deliveries={**record.deliveries, **old_deliveries},
        activity={
            # A line of a discarded build still extends its session's lease.
            worker: [{**line, "type": "discarded"} if line.get("build") in discarded_builds else line for line in lines]
            for worker, lines in record.activity.items()
        },
        executions=[execution for execution in record.executions if execution["build"] not in discarded_builds],
        # To the restored queue, the commit of a change that it never knew is a direct push.
        mainline=[
            {**commit, "change": None}
            if index < record.restore["commit_count"] and commit["change"] not in restored_changes
            else commit
            for index, commit in enumerate(record.mainline)
        ],
    )
