"""Each check accepts a correct record, and rejects a record that was mutated to violate its promise."""

import unittest
from collections.abc import Callable

from audit.checks import check_record
from audit.checks.promises import Promise
from audit.record import Json, Record
from audit.tests.example_record import create_event, create_record, create_request, create_restored_record

Mutation = Callable[[Record], object]


def find_entry(entries: list[Json], **fields: object) -> Json:
    return next(entry for entry in entries if fields.items() <= entry.items())


def edit_event(event_time_s: float, **fields: object) -> Mutation:
    return lambda record: find_entry(record.event_logs[0], time_s=event_time_s).update(fields)


def edit_request(operation: str, /, **fields: object) -> Mutation:
    return lambda record: find_entry(record.requests, operation=operation).update(fields)


def edit_response(operation: str, **fields: object) -> Mutation:
    return lambda record: find_entry(record.requests, operation=operation)["response"].update(fields)


def edit_submission(change: str, **fields: object) -> Mutation:
    return lambda record: find_entry(record.requests, operation="submit", subject=change).update(fields)


def edit_activity(line_type: str, **fields: object) -> Mutation:
    return lambda record: find_entry(record.activity["w"], type=line_type).update(fields)


def edit_execution(**fields: object) -> Mutation:
    return lambda record: record.executions[0].update(fields)


def insert_event(time_s: float, event_type: str, **fields: object) -> Mutation:
    def mutate_record(record: Record) -> None:
        record.event_logs[0].append(create_event(time_s, event_type, **fields))
        record.event_logs[0].sort(key=lambda event: event["time_s"])

    return mutate_record


def fund_build(time_s: float, head: str) -> Mutation:
    return insert_event(
        time_s, "build_funded", build="b9", head=head, kind="speculative", assumes_landed=[], assumes_not_landed=[]
    )


def repeat_execution(record: Record) -> None:
    record.executions.append(record.executions[0])


def inherit_defect(record: Record) -> None:
    """The defect is in a commit between change a and its parent."""
    record.branch_commits["a"]["inherited_files"].append("t/ancestor.defect")
    edit_event(1, parent="c")(record)


def fill_queue_before_batch(record: Record) -> None:
    record.settings["max_pending_changes"] = 1


def add_quorum_loss(start: float, end: float) -> Mutation:
    return lambda record: record.quorum_losses.append({"start": start, "end": end})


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
        insert_event(0.5, "change_accepted", change="unresolved", targets=["t"]),
    ],
    Promise.WORKER_TREE: [
        edit_activity("build_started", tree=["b", "a"]),
        edit_activity("build_stopped", result="lost"),
    ],
    Promise.TESTED_FILES: [edit_execution(files=[]), edit_execution(exit_status=None)],
    Promise.NO_DEFECT: [lambda record: record.branch_commits["a"]["files"].append("t/a.defect"), inherit_defect],
    Promise.LINEAR: [edit_event(22, mainline_index=1), lambda record: record.mainline[1]["parents"].append("other")],
    Promise.LEDGER_BUDGET: [edit_event(0, budget=3)],
    Promise.WORKER_BUDGET: [repeat_execution],
    Promise.HOLDS_SLOT: [edit_execution(end=20.1), edit_activity("build_started", time_ms=9_900)],
    Promise.NO_QUORUM_REQUEST: [add_quorum_loss(4, 6)],
    Promise.NO_QUORUM_PROGRESS: [add_quorum_loss(20.5, 25)],
    Promise.REFUTED: [lambda record: find_entry(record.event_logs[0], type="build_cancel_requested").update(time_s=33)],
    Promise.REFUND: [edit_activity("build_stopped", time_ms=17_000)],
    Promise.NO_LEAK: [fund_build(14, "a"), insert_event(70, "build_finished", build="b1", result="lost")],
    Promise.ONE_START: [repeat_execution, edit_activity("build_started", session="other")],
    Promise.NO_DUPLICATE: [edit_event(12, kind="speculative"), fund_build(25, "b")],
    Promise.FRESH_READ: [edit_response("read_change", state="pending"), edit_request("read_change", status=404)],
    Promise.RESPONSE_CONTENT: [
        edit_response("read_change", state="failed"),
        edit_response("read_queue", pending_count=2),
        lambda record: record.exit_statuses.update(b=0),
    ],
    Promise.BUILD_STATE: [lambda record: record.changes["c"]["builds"][0].update(state="cancelling")],
    Promise.IDEMPOTENT: [
        edit_request("submit", body={"title": "other"}),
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
    Promise.ENVIRONMENT: [edit_execution(has_token=True), edit_execution(change="b")],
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
    # The other promises still apply before the backup and after the restore.
    Promise.DURABLE: [
        edit_response("submit", id="lost"),
        lambda record: record.requests.append(create_request(80, "submit", "lost", 200, id="lost")),
    ],
    Promise.CONTROL_ONCE: [edit_event(16, type="unknown")],
    Promise.SAME_EVENTS: [lambda record: record.restore["deliveries"]["stream"][1]["event"].update(change="other")],
    Promise.PASSING_BUILD: [edit_event(90, type="change_landed", mainline_index=1), edit_event(73, build="b1")],
}


class CheckRecordTest(unittest.TestCase):
    def test_correct_records_exercise_and_satisfy_every_promise(self) -> None:
        results = [check_record(create_record()), check_record(create_restored_record())]
        for promise in Promise:
            with self.subTest(promise.name):
                self.assertGreater(sum(result[promise].case_count for result in results), 0)
                self.assertEqual([result[promise].violations for result in results], [[], []])

    def test_every_promise_has_a_mutation(self) -> None:
        self.assertEqual({*MUTATIONS, *RESTORED_RECORD_MUTATIONS}, set(Promise))

    def test_mutated_record_violates_its_promise(self) -> None:
        self.assert_mutations_are_rejected(create_record, MUTATIONS)

    def test_mutated_restored_record_violates_its_promise(self) -> None:
        self.assert_mutations_are_rejected(create_restored_record, RESTORED_RECORD_MUTATIONS)

    def assert_mutations_are_rejected(
        self, create_correct_record: Callable[[], Record], mutations: dict[Promise, list[Mutation]]
    ) -> None:
        for promise, promise_mutations in mutations.items():
            for index, mutate_record in enumerate(promise_mutations):
                with self.subTest(promise.name, mutation_index=index):
                    record = create_correct_record()
                    mutate_record(record)
                    self.assertTrue(check_record(record)[promise].violations)
