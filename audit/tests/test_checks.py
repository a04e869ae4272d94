"""Each check accepts a correct record, and rejects a record that was mutated to violate its promise."""

import unittest

from audit.checks import check_record
from audit.checks.promises import Promise
from audit.record import TARGETS_FILE, Record
from audit.tests.example_record import (
    create_connected_record,
    create_jobs_record,
    create_record,
    create_recovered_record,
    create_request,
    create_restored_record,
    create_shadow_record,
)
from audit.tests.mutations import (
    Mutation,
    combine_mutations,
    edit_activity,
    edit_event,
    edit_execution,
    edit_request,
    edit_response,
    edit_submission,
    find_entry,
    fund_build,
    insert_event,
)
from audit.tests.queue_record import QUEUE_RECORD_MUTATIONS, create_queue_record


def repeat_execution(record: Record) -> None:
    record.executions.append(record.executions[0])


def add_job_check(**fields: object) -> Mutation:
    return lambda record: record.job_checks.append({**record.executions[0], "build": "b1-check", **fields})


def inherit_defect(record: Record) -> None:
    """The defect is in a commit between change a and its parent."""
    record.branch_commits["a"]["inherited_files"].append("t/ancestor.defect")
    edit_event(1, parent="c")(record)


def fill_queue_before_batch(record: Record) -> None:
    record.settings["max_pending_changes"] = 1


def add_quorum_loss(start: float, end: float) -> Mutation:
    return lambda record: record.quorum_losses.append({"start": start, "end": end})


def list_in_wrong_order(record: Record) -> None:
    changes = [{"id": change, "state": "pending"} for change in "bac"]
    record.requests.append(create_request(5, "list", "", 200, changes=changes))


stack_b_on_a = edit_event(2, parent="a")
move_b_ahead = insert_event(19.7, "change_moved", change="b", before="a")
MUTATIONS: dict[Promise, list[Mutation]] = {
    Promise.DURABLE: [edit_response("submit", id="lost")],
    Promise.ONE_FINAL_STATE: [insert_event(70, "change_cancelled", change="a"), edit_event(42, type="unknown")],
    Promise.PUSHED_ONCE: [
        lambda record: record.mainline.append(record.mainline[1]),
        lambda record: record.mainline.pop(),
        lambda record: record.changes["a"].pop("verdict"),
    ],
    Promise.PASSING_BUILD: [
        edit_event(20, result="failed"),
        edit_event(10, assumes_landed=["b"]),
        edit_event(10, kind="probe"),
        edit_event(10, head="b", members=["a", "b"]),
        move_b_ahead,
        insert_event(0.5, "change_accepted", change="unresolved", targets=["t"]),
    ],
    Promise.WORKER_TREE: [
        edit_activity("build_started", tree=["b", "a"]),
        edit_activity("build_stopped", result="lost"),
    ],
    Promise.TESTED_FILES: [edit_execution(files=[]), edit_execution(exit_status=None)],
    Promise.NO_DEFECT: [
        lambda record: record.branch_commits["a"]["files"].append("t/a.defect"),
        lambda record: record.branch_commits["a"]["files"].append(TARGETS_FILE),
        inherit_defect,
    ],
    Promise.LINEAR: [edit_event(22, mainline_index=1), lambda record: record.mainline[1]["parents"].append("other")],
    Promise.LEDGER_BUDGET: [edit_event(0, budget=3)],
    Promise.WORKER_BUDGET: [repeat_execution],
    Promise.HOLDS_SLOT: [edit_execution(end=20.1), edit_activity("build_started", time_ms=9_900)],
    Promise.NO_QUORUM_REQUEST: [add_quorum_loss(4, 6)],
    Promise.NO_QUORUM_PROGRESS: [add_quorum_loss(20.5, 25)],
    Promise.REFUTED: [
        lambda record: find_entry(record.event_logs[0], type="build_cancel_requested").update(time_s=33),
        edit_event(11, members=["a", "b"], assumes_landed=[]),
        move_b_ahead,
    ],
    Promise.REFUND: [edit_activity("build_stopped", time_ms=17_000)],
    Promise.NO_LEAK: [fund_build(14, "a"), insert_event(70, "build_finished", build="b1", result="lost")],
    Promise.ONE_START: [repeat_execution, edit_activity("build_started", session="other"), add_job_check()],
    Promise.NO_DUPLICATE: [
        edit_event(12, kind="speculative"),
        fund_build(25, "b"),
        combine_mutations(*(fund_build(25, "b", build=f"b1{index}", kind="hedge") for index in range(4))),
        combine_mutations(*(fund_build(14, "c", build=f"b1{index}", kind="probe") for index in range(2))),
    ],
    Promise.BUILD_CONTENT: [edit_event(10, assumes_landed=["b"]), combine_mutations(stack_b_on_a, fund_build(14, "b"))],
    Promise.FRESH_READ: [edit_response("read_change", state="pending"), edit_request("read_change", status=404)],
    Promise.RESPONSE_CONTENT: [
        edit_response("read_change", state="failed"),
        edit_response("read_queue", pending_count=2),
        lambda record: record.exit_statuses.update(b=0),
        list_in_wrong_order,
    ],
    Promise.BUILD_STATE: [lambda record: record.changes["c"]["builds"][0].update(state="cancelling")],
    Promise.IDEMPOTENT: [
        edit_request("submit", body={"title": "other"}),
        combine_mutations(
            edit_request("submit", body={"ref": "a"}),
            lambda record: record.branch_updates.update(a=[{"commit": "moved", "start": 0, "end": 0.5}]),
        ),
        combine_mutations(
            edit_request("submit", body={"ref": "a"}),
            lambda record: record.branch_updates.update(
                a=[{"commit": "moved", "start": 0, "end": 0.5}, {"commit": "later", "start": 80, "end": 81}]
            ),
        ),
        lambda record: record.requests.append(create_request(70, "submit", "a", 400)),
    ],
    Promise.BATCH: [
        edit_event(2, time_s=1.5),
        edit_request("submit_batch", subject="c"),
        edit_request("submit_batch", status=400, body={"changes": [{"id": "b", "targets": [" "]}]}),
        edit_response("submit_batch", results=[{"id": "b"}, {"id": "c", "error": {}}]),
    ],
    Promise.LIST_FILTERS: [
        edit_response("filtered_list", changes=[]),
        edit_request("filtered_list", subject="state=pending&limit=5", start=41.2, end=41.5, response={"changes": []}),
        edit_request("filtered_list", subject="state=failed&author=other&limit=5"),
        edit_request("filtered_list", subject="target=t&limit=5"),
    ],
    Promise.CANCEL: [edit_request("cancel", subject="a"), edit_response("cancel", code="change_landing")],
    Promise.REQUESTED_CANCEL: [edit_request("cancel", operation="read_change")],
    Promise.ACCESS: [edit_request("forbidden", status=200)],
    Promise.ERRORS: [edit_request("list", status=500), edit_request("list", response={})],
    Promise.SAME_EVENTS: [lambda record: record.event_logs[1].pop(), lambda record: record.deliveries["stream"].pop(3)],
    Promise.CONTROL_ONCE: [insert_event(70, "landing_paused"), edit_event(16, type="unknown")],
    Promise.PAUSE: [insert_event(19, "landing_paused")],
    Promise.DRAIN: [insert_event(9, "worker_drain_changed", worker="w", drained=True)],
    Promise.JUSTIFIED_FAILURE: [
        lambda record: record.branch_commits["b"].update(files=["t/b.source"]),
        edit_event(31, result="lost"),
        edit_event(32, reason="parent_not_landed"),
        edit_event(32, reason="merge_conflict"),
    ],
    Promise.OWN_DIFF: [lambda record: record.mainline[0]["files"].append("t/reverted.source")],
    Promise.NO_OVERWRITE: [lambda record: record.pushes.insert(1, {"commit": "overwritten", "time": 5})],
    Promise.HOLD: [fund_build(41.5, "d")],
    Promise.SUPERSESSION: [edit_event(40, time_s=40.5)],
    Promise.PINS: [lambda record: record.remaining_pins.append("pin-a"), lambda record: record.pins.pop("a")],
    Promise.TARGETS: [edit_event(1, targets=["other"])],
    Promise.PROCESS_LIFETIME: [edit_execution(end=20), edit_activity("build_stopped", time_ms=19_000)],
    Promise.ENVIRONMENT: [edit_execution(has_token=True), edit_execution(change="b"), edit_event(10, members=["c", "a"])],
    Promise.EXIT_STATUS: [edit_execution(exit_status=1)],
    Promise.BUILD_LOG: [edit_response("read_log", text="audit build b2.")],
    Promise.MIRROR_REPAIR: [lambda record: record.mirror_repairs[0].update(is_repaired=False)],
    Promise.LIVENESS: [lambda record: record.liveness_errors.append("worker-1 exited by itself with status 3")],
    Promise.ISOLATED_REQUEST: [edit_request("read_change", node=1)],
    Promise.MINORITY_OUTAGE: [lambda record: record.minority_outages[0].update(start=43)],
    Promise.UPGRADE: [lambda record: record.upgrade_stages[0].update(end=21), edit_event(22, time_s=-1)],
    Promise.SIZE_LIMIT: [
        edit_submission("a", size=1001),
        edit_submission("large", size=1000),
        edit_submission("large", subject="b"),
        edit_submission("large", response={"message": "too large"}),
    ],
    Promise.PENDING_LIMIT: [
        lambda record: record.settings.update(max_pending_changes=4),
        fill_queue_before_batch,
    ],
    Promise.FULL_QUEUE: [edit_submission("refused", subject="a"), edit_submission("refused", subject="d")],
    Promise.URGENT_PAUSE: [edit_event(19, urgent=False), edit_response("read_fix", state="pending")],
    Promise.URGENT_ORDER: [edit_event(19, change="c")],
    Promise.URGENT_SUSPECT: [insert_event(40.5, "urgency_changed", change="d", urgent=True)],
    Promise.STACK_ORDER: [combine_mutations(stack_b_on_a, move_b_ahead)],
    Promise.CONTROL_VERSION: [
        edit_request("stale_control", status=200, response={}),
        edit_request("stale_control", operation="repeated_control"),
        edit_request("stale_control", operation="unversioned_control", status=200, response={}),
    ],
    Promise.CHECK_BEFORE_FAILURE: [
        edit_event(24, result="failed"),
        edit_event(23, targets=["other"]),
        combine_mutations(
            edit_event(24, type="unknown"), insert_event(33, "build_finished", build="b5", result="passed")
        ),
    ],
    Promise.CHECK_LIMIT: [
        combine_mutations(*(fund_build(70, "", build=f"b1{index}", kind="mainline_check") for index in range(5)))
    ],
    Promise.QUARANTINE: [edit_event(23, kind="probe")],
    Promise.INCIDENT_RECOVERY: [
        lambda record: record.final_queue.update(outage={}),
        lambda record: record.final_queue.update(quarantined_worker_count=1),
        lambda record: record.final_queue.update(mainline={"health": "broken"}),
    ],
    Promise.SANDBOX: [edit_execution(exposures=["cluster/client.yaml"])],
    Promise.CACHE: [
        edit_execution(cache_writers=["b1"]),
        edit_execution(exit_status=1),
        edit_execution(files=["t/a.source", "t/unlanded.source"]),
        combine_mutations(add_job_check(exit_status=1), edit_execution(cache_writers=["b1-check"])),
    ],
    Promise.USER_TOKEN: [edit_request("revoked_token", status=200), edit_request("valid_token", status=401)],
    Promise.LINK_FAULT: [
        lambda record: record.link_faults[0].update(time=-4),
        lambda record: record.link_faults[0].update(surviving_nodes=[0, 1]),
    ],
    Promise.SUSPECT_RELEASE: [edit_event(42, time_s=44), edit_event(42, type="unknown")],
    Promise.PREREQUISITE: [edit_event(40, type="change_failed", reason="build_failed")],
    Promise.WORKER_TOKEN: [
        lambda record: record.revocation_times.update(w=25),
        insert_event(70, "session_opened", worker="w"),
    ],
    Promise.SINGLE_USE_TICKET: [lambda record: record.jobs.append(record.jobs[0])],
    Promise.JOB: [lambda record: record.jobs[0].update(exit_status=3), lambda record: record.jobs[0].update(url="")],
    Promise.MAX_JOBS: [lambda record: setattr(record, "max_jobs", 3)],
    Promise.RULES_VERSION: [
        lambda record: record.requests.append(create_request(0, "new_rules", "", 200)),
        lambda record: record.required_exits.append({"cause": "downgraded", "exit_status": None}),
    ],
    Promise.SAME_STATE: [lambda record: record.logged_errors.append("The state digest differs")],
    Promise.DEAD_COORDINATOR: [lambda record: record.restarts[0].update(is_ready=False)],
    Promise.MEMBERSHIP: [
        lambda record: record.memberships[0]["voters"].pop(),
        lambda record: record.required_exits.append({"cause": "removed", "exit_status": None}),
    ],
}
CONNECTED_RECORD_MUTATIONS: dict[Promise, list[Mutation]] = {
    Promise.APPROVED_COMMIT: [
        lambda record: record.pull_requests[0].update(commit=None),
        lambda record: record.pull_requests[0].update(commit="earlier"),
        lambda record: record.pull_requests[1].update(commit="b"),
        lambda record: record.requests.append(create_request(0, "bypass_review", "", 200)),
    ],
    Promise.PULL_REQUEST_STATE: [
        lambda record: record.pull_requests[0].update(is_merged=False),
        lambda record: record.pull_requests[1].update(has_label=True),
        lambda record: record.pull_requests[1].update(comments=[]),
    ],
    Promise.LINEAR: [lambda record: record.mainline[1]["parents"].reverse()],
}
JOBS_RECORD_MUTATIONS: dict[Promise, list[Mutation]] = {
    Promise.REQUIRED_JOBS: [
        edit_execution(job=""),
        lambda record: record.worker_labels.update(w=["linux"]),
        lambda record: record.mainline[0]["jobs"][1].update(targets=["t*"]),
    ],
    Promise.JOB_FAILURE: [lambda record: find_entry(record.event_logs[0], type="job_cancel_requested").update(run="")],
    Promise.PROBLEM: [
        lambda record: record.expected_problems[0].update(is_reported=False),
        lambda record: record.final_queue.update(problems=[{"kind": "job_without_worker"}]),
    ],
    Promise.LEDGER_BUDGET: [insert_event(26, "job_started", run="r4", job="third", build="b2")],
    Promise.NO_LEAK: [edit_event(30.5, type="unknown")],
    Promise.TESTED_FILES: [insert_event(15, "job_started", run="r4", job="third", build="b1")],
    Promise.WORKER_TREE: [edit_activity("build_stopped", result="failed"), edit_event(9.5, result="failed")],
    Promise.DRAIN: [edit_event(25, worker="w")],
    Promise.QUARANTINE: [insert_event(24.5, "worker_quarantined", worker="u/lint")],
}
RECOVERED_RECORD_MUTATIONS: dict[Promise, list[Mutation]] = {
    Promise.CONTROL_VERSION: [
        edit_request("repeated_control", status=200, response={}),
        edit_request("repeated_control", start=68, end=69),
    ],
    Promise.RECOVERY_EPOCH: [
        edit_event(71, type="unknown"),
        edit_event(83, type="unknown"),
        edit_event(84, session="old"),
        fund_build(75, "a", session="new"),
        fund_build(67, "a", session="old"),
        lambda record: record.settings.update(lease_margin=5),
    ],
    Promise.HOLDS_SLOT: [lambda record: record.activity["v"][0].update(lease_deadline_ms=84_000)],
    Promise.NO_LEAK: [edit_event(84, build="b6")],
    Promise.SAME_EVENTS: [
        lambda record: record.recovery_times.clear(),
        lambda record: record.deliveries["stream"][-1].update(cursor=2000),
        lambda record: record.deliveries["stream"].pop(-5),
    ],
}
RESTORED_RECORD_MUTATIONS: dict[Promise, list[Mutation]] = {
    Promise.BACKUP: [
        lambda record: record.backups[0].update(start=25),
        lambda record: record.backups.append({"start": 30, "end": 31, "exit_status": 3}),
    ],
    Promise.RESTORE_REPORT: [
        lambda record: record.restore["report"]["pending_changes"].pop(),
        lambda record: record.restore["report"].update(lost_since_ms=25_000),
    ],
    Promise.EPOCH: [
        edit_event(72, worker="w"),
        edit_event(83, build="b1"),
        edit_execution(end=84),
        lambda record: record.settings.update(lease_margin=5),
    ],
    Promise.RESTORED_LANDING: [
        edit_event(73, type="change_cancelled"),
        edit_execution(exit_status=1),
        edit_execution(files=[]),
        lambda record: record.mainline.append(record.mainline[1]),
    ],
    Promise.RESTORE_PAUSE: [
        edit_request("read_restored_queue", response={"event_cursor": 0}),
        insert_event(70.5, "landing_begun", commit="m2", changes=["b"]),
    ],
    Promise.RESTORE_CONFIRMATION: [
        edit_event(82, changes=["c"]),
        insert_event(85, "landing_begun", commit="m2", changes=["c"]),
    ],
    Promise.RESTORE_CURSOR: [
        edit_request("read_old_cursor", status=200, response={"events": []}),
        edit_request("read_old_cursor", subject="1"),
        edit_request("read_old_cursor", operation="read_new_cursor"),
    ],
    # The other promises still apply before the backup and after the restore.
    Promise.REQUIRED_JOBS: [
        edit_execution(job=""),
        edit_execution(exit_status=1),
        edit_execution(files=[]),
        lambda record: record.worker_labels.update(w=["linux"]),
    ],
    Promise.DURABLE: [
        edit_response("submit", id="lost"),
        lambda record: record.requests.append(create_request(80, "submit", "lost", 200, id="lost")),
    ],
    Promise.CONTROL_ONCE: [edit_event(16, type="unknown")],
    Promise.SAME_EVENTS: [lambda record: record.restore["deliveries"]["stream"][1]["event"].update(change="other")],
    Promise.PASSING_BUILD: [edit_event(90, type="change_landed", mainline_index=1), edit_event(73, build="b1")],
}
SHADOW_RECORD_MUTATIONS: dict[Promise, list[Mutation]] = {
    Promise.SHADOW_REPORT: [
        lambda record: record.reported_merges[0].update(outcome="would_land"),
        lambda record: record.reported_merges.append(record.reported_merges[0]),
        lambda record: record.reported_merges.clear(),
    ],
    Promise.SHADOW_READ_ONLY: [lambda record: record.host_writes.append("refs/mergeq/changes/pin")],
}
MUTATIONS_BY_FACTORY = {
    create_record: MUTATIONS,
    create_connected_record: CONNECTED_RECORD_MUTATIONS,
    create_jobs_record: JOBS_RECORD_MUTATIONS,
    create_queue_record: QUEUE_RECORD_MUTATIONS,
    create_recovered_record: RECOVERED_RECORD_MUTATIONS,
    create_restored_record: RESTORED_RECORD_MUTATIONS,
    create_shadow_record: SHADOW_RECORD_MUTATIONS,
}


class CheckRecordTest(unittest.TestCase):
    def test_correct_records_exercise_and_satisfy_every_promise(self) -> None:
        results = [check_record(create()) for create in MUTATIONS_BY_FACTORY]
        for promise in Promise:
            with self.subTest(promise.name):
                self.assertGreater(sum(result[promise].case_count for result in results), 0)
                self.assertEqual([result[promise].violations for result in results], [[]] * len(results))

    def test_every_promise_has_a_mutation(self) -> None:
        promises = {promise for mutations in MUTATIONS_BY_FACTORY.values() for promise in mutations}
        self.assertEqual(promises, set(Promise))

    def test_mutated_record_violates_its_promise(self) -> None:
        for create_correct_record, mutations in MUTATIONS_BY_FACTORY.items():
            for promise, promise_mutations in mutations.items():
                for index, mutate_record in enumerate(promise_mutations):
                    with self.subTest(promise.name, factory=create_correct_record.__name__, mutation_index=index):
                        record = create_correct_record()
                        mutate_record(record)
                        self.assertTrue(check_record(record)[promise].violations)
