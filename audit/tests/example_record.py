"""Small correct records in git mode, which together have at least one case of every promise.

Change a is urgent and lands. Change b has a defect and fails.
Change c needs a, and is superseded by d, which is held and then cancelled.
"""

import json
from copy import deepcopy

from audit.record import Json, Record

REFS = {"a": "a", "b": "b", "c": "c", "d": "c"}
FILES = {"a": "t/a.source", "b": "t/b.defect", "c": "t/c.source", "d": "t/d.source"}
STATES = {"a": "landed", "b": "failed", "c": "cancelled", "d": "cancelled"}
PENDING_COUNTS = {"pending_count": 3, "landed_count": 0, "failed_count": 0, "cancelled_count": 0}
# build, head, kind, assumes_landed, funding time, release time, result
BUILDS = [
    ("b1", "a", "speculative", [], 10, 20, "passed"),
    ("b2", "b", "speculative", ["a"], 11, 30, "failed"),
    ("b3", "b", "hedge", ["a"], 12, 31, "failed"),
    ("b4", "c", "speculative", ["a", "b"], 13, 34, "cancelled"),
]


def create_event(time_s: float, event_type: str, **fields: object) -> Json:
    return {"time_s": time_s, "type": event_type, **fields}


def create_request(start: float, operation: str, subject: str, status: int, **response: object) -> Json:
    request = {"operation": operation, "subject": subject, "body": {}, "status": status, "response": response}
    return {**request, "node": 0, "start": start, "end": start + 0.5}


def create_change_events() -> list[Json]:
    check = {"head": "(mainline)", "kind": "mainline_check", "targets": ["t"], "worker": "v"}
    return [
        create_event(0, "budget_changed", budget=4),
        create_event(1, "change_accepted", change="a", targets=["t"]),
        *(create_event(2, "change_accepted", change=name, targets=["t"]) for name in "bc"),
        create_event(14, "landing_paused"),
        create_event(15, "landing_resumed"),
        create_event(16, "worker_drain_changed", worker="w", drained=True),
        create_event(18.5, "landing_paused", allow_urgent=True),
        create_event(19, "urgency_changed", change="a", urgent=True),
        create_event(19.5, "change_moved", change="a", before="b"),
        create_event(21, "landing_begun", commit="m1", changes=["a"]),
        create_event(22, "change_landed", change="a", build="b1", mainline_index=0),
        create_event(22.5, "worker_quarantined", worker="v"),
        create_event(23, "build_funded", build="b5", assumes_landed=[], assumes_not_landed=[], **check),
        create_event(24, "build_finished", build="b5", result="passed"),
        create_event(32, "change_failed", change="b", reason="build_failed", target="t"),
        create_event(32, "build_cancel_requested", build="b4"),
        create_event(40, "change_cancelled", change="c"),
        create_event(40, "change_accepted", change="d", targets=["t"]),
        create_event(41, "change_held", change="d", reason="suspected"),
        create_event(42, "change_cancelled", change="d"),
    ]


def create_requests() -> list[Json]:
    simulation = {"defects": [{"target": "t", "without": "a"}]}
    batch = {"changes": [{"id": "b", "targets": ["t"]}, {"id": "c", "targets": ["t"], "simulation": simulation}]}
    return [
        create_request(0, "budget", "4", 200),
        {**create_request(1, "submit", "a", 200, id="a"), "size": 1000, "limit": 1000},
        {**create_request(2, "submit_batch", "", 200, results=[{"id": "b"}, {"id": "c"}]), "body": batch},
        create_request(5, "read_queue", "", 200, event_cursor=4, **PENDING_COUNTS),
        {**create_request(6, "submit", "large", 400, message="the limit is 1,000"), "size": 1001, "limit": 1000},
        create_request(7, "submit", "refused", 429, code="queue_full", retry_after_ms=100),
        create_request(14, "pause", "", 200),
        create_request(15, "resume", "", 200),
        create_request(16, "drain", "w", 200),
        create_request(18.5, "pause", "", 200),
        create_request(19, "stale_control", "", 409, code="stale_control"),
        create_request(23, "read_fix", "a", 200, state="landed"),
        create_request(42, "cancel", "d", 200, id="d", state="cancelled", sequence=3),
        create_request(43, "read_change", "a", 200, id="a", state="landed", sequence=0),
        create_request(44, "forbidden", "", 403),
        create_request(44, "valid_token", "", 200),
        create_request(44.5, "revoked_token", "", 401),
        create_request(45, "read_log", "b1", 200, text="audit build b1."),
        create_request(46, "filtered_list", "state=failed&limit=5", 200, changes=[{"id": "b", "state": "failed"}]),
        {**create_request(51, "list", "", 503, retry_after_ms=100), "node": 1},
    ]


def add_builds(record: Record, events: list[Json]) -> None:
    for build, head, kind, assumed, funded_s, released_s, result in BUILDS:
        identity = {"build": build, "head": head, "session": "s"}
        path = {"kind": kind, "assumes_landed": list(assumed), "assumes_not_landed": []}
        events.append(create_event(funded_s, "build_funded", worker="w", **identity, **path))
        events.append(create_event(released_s, "build_finished", result=result, **identity))
        start = {"time_ms": funded_s * 1000 + 100, "tree": [*assumed, head], "lease_deadline_ms": 90_000}
        stop = {"time_ms": released_s * 1000 - 100, "result": result}
        record.activity["w"] += [
            {"type": "build_started", **identity, **start},
            {"type": "build_stopped", **identity, **stop},
        ]
        record.executions.append(
            {
                "build": build,
                "job": "",
                "change": head,
                "members": [head],
                "files": [FILES[change] for change in (*assumed, head)],
                "has_token": False,
                "exposures": [],
                "cache_writers": ["b1"] if "a" in assumed else [],
                "start": funded_s + 0.2,
                "end": released_s - 0.2,
                "exit_status": {"passed": 0, "failed": 1}.get(result),
            }
        )
        record.changes[head]["builds"].append({"id": build, "state": "finished", "result": result, "job_url": "job"})


def set_events(record: Record, events: list[Json]) -> None:
    events.sort(key=lambda event: event["time_s"])
    record.event_logs = [events, deepcopy(events)]
    deliveries = [
        {"cursor": cursor, "event": deepcopy(event), "time": event["time_s"] + 0.01}
        for cursor, event in enumerate(events, 1)
    ]
    record.deliveries = {"stream": deliveries}


def create_record() -> Record:
    record = Record("git", requests=create_requests(), activity={"w": []}, quorum_losses=[{"start": 50, "end": 60}])
    for change, state in STATES.items():
        branch = {"ref": REFS[change], "commit": change}
        record.changes[change] = {"id": change, "state": state, "title": "", "branch": branch, "builds": []}
        record.branch_commits[change] = {"files": [FILES[change]], "inherited_files": []}
        record.pins[change] = [f"pin-{change}"]
    record.changes["a"]["verdict"] = {"commit": "m1"}
    record.mainline = [
        {"commit": "m0", "parents": [], "change": None, "files": [], "jobs": []},
        {"commit": "m1", "parents": ["m0"], "change": "a", "files": [FILES["a"]], "jobs": []},
    ]
    record.pushes = [{"commit": "m0", "time": 0}, {"commit": "m1", "time": 21}]
    record.mirror_repairs = [{"node": "w", "file_count": 1, "is_repaired": True}]
    record.settings = {"lease_duration": 10, "lease_margin": 2, "max_pending_changes": 3}
    record.minority_outages = [{"start": 41.5, "end": 60, "isolated_nodes": [1]}]
    record.link_faults = [{"surviving_nodes": [0], "time": 0.5}]
    record.upgrade_stages = [{"node": "w", "start": 0, "end": 30}]
    record.required_exits = [{"cause": "downgraded", "exit_status": 1}]
    record.restarts = [{"is_ready": True}]
    record.memberships = [{"expected_voters": ["coordinator-1"], "voters": ["coordinator-1"]}]
    record.revocation_times = {"w": 35}
    record.jobs = [{"name": "w", "ticket": "ticket", "url": "job", "is_interrupted": False, "exit_status": 0}]
    record.max_jobs = len(BUILDS)
    events = create_change_events()
    add_builds(record, events)
    set_events(record, events)
    return record


def create_connected_record() -> Record:
    """Changes a and b are pull requests 1 and 2."""
    record = Record(**json.loads(json.dumps(vars(create_record())).replace('"a"', '"pr-1-1"')))
    commit = record.changes["pr-1-1"]["branch"]["commit"]
    record.mainline[1]["parents"].append(commit)
    record.pull_requests = [
        {"number": 1, "kind": "valid", "commit": commit, "is_merged": True, "has_label": True, "comments": []},
        {"number": 2, "kind": "defect", "commit": None, "is_merged": False, "has_label": False, "comments": ["failed"]},
    ]
    return record


def create_jobs_record() -> Record:
    """Builds b1 and b2 consist of the job arm, which runs as r1 and r2. The earlier run r0 is lost.

    Another job of b2 is cancelled.
    """
    record = create_record()
    record.worker_labels = {"w": ["arm"]}
    record.expected_problems = [{"kind": "job_without_worker", "is_reported": True}]
    record.mainline[0]["jobs"] = [{"name": "arm", "labels": ["arm"]}, {"name": "lint", "targets": ["other*"]}]
    record.max_jobs, record.jobs = 0, []
    runs = {"b1": "r1", "b2": "r2"}
    for entry in (*record.activity["w"], *record.executions):
        if entry["build"] in runs:
            entry.update(build=runs[entry["build"]], job="arm")
        entry["cache_writers"] = []
    events = []
    for event in record.event_logs[0]:
        events.append(event)
        if event["type"] in ("build_funded", "build_finished") and event["build"] in runs:
            event_type = "job_started" if event["type"] == "build_funded" else "job_finished"
            events.append({**event, "type": event_type, "run": runs[event["build"]], "job": "arm"})
    job = {"run": "r3", "job": "lint", "build": "b2", "worker": "u"}
    lost_job = {"run": "r0", "job": "arm", "build": "b1", "worker": "u"}
    events += [
        create_event(9, "job_started", **lost_job),
        create_event(9.5, "job_finished", result="lost", **lost_job),
        create_event(25, "job_started", **job),
        create_event(30, "job_cancel_requested", **job),
        create_event(30.5, "job_finished", result="cancelled", **job),
    ]
    set_events(record, events)
    return record


def create_shadow_record() -> Record:
    record = create_record()
    record.merges = [{"number": 1, "commit": "m1", "outcome": "would_reject"}]
    record.reported_merges = [{"pull_request": 1, "commit": "m1", "outcome": "would_reject"}]
    return record


def create_recovered_record() -> Record:
    """A recovery starts an epoch at 71 s, while a check runs. Cursors then jump by 1,000."""
    record = create_record()
    record.recovery_times = [70]
    record.requests.append(create_request(75, "repeated_control", "", 409, code="stale_control"))
    check = {"head": "(mainline)", "kind": "mainline_check", "assumes_landed": [], "assumes_not_landed": []}
    check.update(targets=["t"], worker="v")
    old_events = [
        *record.event_logs[0],
        create_event(68, "session_opened", session="old", worker="v"),
        create_event(69, "build_funded", build="b6", session="old", **check),
    ]
    new_events = [
        create_event(71, "session_opened", session="previous-epoch", worker="previous-epoch"),
        create_event(71, "build_finished", build="b6", result="lost"),
        create_event(83, "session_closed", session="previous-epoch", worker="previous-epoch"),
        create_event(84, "build_funded", build="b100", session="new", **check),
        create_event(85, "build_finished", build="b100", result="lost"),
    ]
    run = {"build": "b6", "session": "old", "worker": "v", "tree": []}
    record.activity["v"] = [{"type": "build_started", "time_ms": 69_500, "lease_deadline_ms": 79_000, **run}]
    set_events(record, old_events + new_events)
    for delivery in record.deliveries["stream"][len(old_events) :]:
        delivery["cursor"] += 1000
    return record


def create_restored_record() -> Record:
    """Restores a backup from 17 s, when a, b and c were pending. Change a is on the mainline by then."""
    record = create_record()
    record.backups = [{"start": 17, "end": 18, "exit_status": 0}]
    record.restore = {
        "stop_time": 70,
        "report": {"lost_since_ms": 17_500, "pending_changes": ["a", "b", "c"]},
        "deliveries": record.deliveries,
        "commit_count": 2,
        "stale_worker": "w",
        "stale_worker_stop_time": 85,
    }
    record.worker_labels = {"w": ["arm"]}
    record.mainline[0]["jobs"] = [{"name": "arm", "labels": ["arm"]}]
    for execution in record.executions:
        execution["job"] = "arm"
    del record.changes["d"]
    for change in record.changes.values():
        for build in change["builds"]:
            build["result"] = "cancelled"
    record.changes["b"]["state"] = "cancelled"
    record.requests += [create_request(90, "cancel", name, 200, id=name, state="cancelled") for name in "bc"]
    record.requests += [
        create_request(71, "read_restored_queue", "", 200, event_cursor=15, landing_pause={}, **PENDING_COUNTS),
        create_request(80, "read_old_cursor", "20", 410, code="cursor_expired"),
    ]
    record.minority_outages, record.upgrade_stages = [], []
    funding: Json = {"head": "b", "kind": "probe", "assumes_landed": [], "assumes_not_landed": [], "worker": "v"}
    events = [
        *(event for event in record.event_logs[0] if event["time_s"] < 17),
        *(create_event(71, "build_finished", build=build, result="cancelled") for build, *_ in BUILDS),
        create_event(72, "session_opened", session="new", worker="v"),
        create_event(73, "change_landed", change="a", build="b0", mainline_index=0),
        create_event(82, "changes_confirmed", changes=["b"], actor="admin"),
        create_event(83, "build_funded", build="b100", **funding),
        create_event(84, "build_finished", build="b100", result="lost"),
        *(create_event(90, "change_cancelled", change=name) for name in "bc"),
    ]
    set_events(record, events)
    return record
