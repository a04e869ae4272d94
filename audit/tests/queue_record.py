"""A correct record of a run with several queues, and edits that plant violations in it."""

from audit.checks.promises import Promise
from audit.checks.queues.commits import hash_blob
from audit.record import Json, Record
from audit.tests.mutations import Mutation, combine_mutations, find_entry

NO_COMMIT = "0" * 40


def describe_files(paths: list[str]) -> Json:
    """Every file has its path as its content, and a tree's id is the list of its paths."""
    targets = {path.split("/")[0] for path in paths}
    trees = {target: " ".join(path for path in paths if path.startswith(target)) for target in targets}
    return {"trees": trees, "files": {path: hash_blob(path) for path in paths}}


def create_commit(commit: str, paths: list[str], change: str = "", **trailers: str) -> Json:
    trailers = {"Change-Id": change, **trailers} if change else {}
    return {
        "commit": commit,
        "trailers": {f"Mergeq-{key}": [value] for key, value in trailers.items()},
    } | describe_files(paths)


def create_execution(build: str, start: float, paths: list[str], passed_targets: list[str], exit_status: int) -> Json:
    outcome = {"passed_targets": passed_targets, "exit_status": exit_status}
    return {"build": build, "start": start, "end": start + 1, **describe_files(paths), "files": paths, **outcome}


def create_proposal(queue: str, number: int, paths: list[str], expected: str, is_merged: bool, **fields: str) -> Json:
    host_state = {"is_merged": is_merged, "has_label": False, "comment_count": int(not is_merged)}
    edits = {path: path for path in paths}
    return {
        "queue": queue,
        "number": number,
        "kind": "valid",
        "edits": edits,
        "expected": expected,
        **host_state,
        **fields,
    }


def create_queue_record() -> Record:
    """In the queue default, a build skips target t after a flake of u. In tools, the CI tests a group of two."""
    default_paths, group_paths = ["t/a", "u/a"], ["t/b", "u/c"]
    landed_commits = {"pr-1-1": "a1", "tools-pr-1-1": "b1", "tools-pr-2-1": "b2"}
    events = [
        {"type": kind, "change": change} for change in landed_commits for kind in ("change_accepted", "change_landed")
    ]
    return Record(
        mode="git",
        budget=1,
        queues={
            "default": {
                "id_prefix": "pr-",
                "mainline": [create_commit("a0", []), create_commit("a1", default_paths, "pr-1-1")],
                "pushes": [{"time": 5, "old": "a0", "new": "a1"}],
            },
            "tools": {
                "id_prefix": "tools-pr-",
                "mainline": [
                    create_commit("b0", []),
                    create_commit("b1", group_paths[:1], "tools-pr-1-1", Build="b3", Bisect="skip"),
                    create_commit("b2", group_paths, "tools-pr-2-1", Build="b3"),
                ],
                "pushes": [{"time": 0, "old": NO_COMMIT, "new": "b0"}, {"time": 9, "old": "b0", "new": "b2"}],
            },
        },
        executions=[
            create_execution("b1", 1, default_paths, ["t"], 1),
            create_execution("b2", 3, default_paths, ["u"], 0),
            create_execution("ci-b3", 6, group_paths, ["t", "u"], 0),
        ],
        ci_runs=[{"run": "b3", "queue": "tools", "parents": ["b0"], "start": 5.5, "end": 7.5}],
        proposals=[
            create_proposal("default", 1, default_paths, "landed", True),
            create_proposal("tools", 1, ["t/b"], "landed", True),
            create_proposal("tools", 2, ["u/c"], "one_of_two", True, rivalry="r"),
            create_proposal("tools", 3, ["u/d"], "one_of_two", False, rivalry="r"),
            create_proposal("tools", 4, ["u/e"], "open", False, kind="unapproved"),
        ],
        changes={
            change: {"state": "landed", "verdict": {"commit": commit}} for change, commit in landed_commits.items()
        },
        event_logs=[events, list(events)],
        final_queue={"problems": []},
    )


def edit_execution(build: str, **fields: object) -> Mutation:
    return lambda record: find_entry(record.executions, build=build).update(fields)


def edit_proposal(number: int, **fields: object) -> Mutation:
    return lambda record: find_entry(record.proposals, queue="tools", number=number).update(fields)


def edit_trailers(index: int, **trailers: list[str]) -> Mutation:
    updates = {f"Mergeq-{key.replace('_', '-')}": values for key, values in trailers.items()}
    return lambda record: record.queues["tools"]["mainline"][index]["trailers"].update(updates)


def add_push(old: str, new: str) -> Mutation:
    return lambda record: record.queues["tools"]["pushes"].append({"time": 8, "old": old, "new": new})


QUEUE_RECORD_MUTATIONS: dict[Promise, list[Mutation]] = {
    Promise.NO_OVERWRITE: [add_push("b0", "lost"), add_push("b2", "b0"), add_push("ff", "b2")],
    Promise.WHOLE_GROUP: [add_push("b0", "b1"), edit_trailers(1, Build=["b9"])],
    Promise.PASSING_BUILD: [
        edit_execution("b2", exit_status=1),
        edit_execution("ci-b3", end=10),
        edit_execution("ci-b3", **describe_files(["t/b", "t/other", "u/c"])),
        combine_mutations(edit_trailers(1, Bisect=[]), edit_execution("ci-b3", exit_status=1)),
    ],
    Promise.TESTED_FILES: [
        edit_execution("b1", passed_targets=[]),
        edit_execution("b1", **describe_files(["t/a", "t/other", "u/a"])),
        edit_execution("ci-b3", passed_targets=["u"]),
    ],
    Promise.WORKER_BUDGET: [edit_execution("b2", end=6), edit_execution("b1", end=3.5)],
    Promise.CI_BRANCH: [
        lambda record: record.ci_runs.append(record.ci_runs[0]),
        lambda record: record.ci_runs[0].update(parents=["b1"]),
        lambda record: record.remaining_build_branches.append("refs/heads/mergeq/build/b3"),
    ],
    Promise.CI_APPROVAL: [edit_execution("ci-b3", files=["t/b", "u/e"])],
    Promise.OWN_QUEUE: [
        edit_execution("ci-b3", files=["t/a", "t/b"]),
        lambda record: record.queues["default"]["mainline"][1]["trailers"].update(
            {"Mergeq-Change-Id": ["tools-pr-4-1"]}
        ),
    ],
    Promise.APPROVED_COMMIT: [
        edit_proposal(1, expected="failed"),
        edit_proposal(4, expected="landed"),
        edit_proposal(1, expected="one_of_two", rivalry="r"),
        edit_proposal(2, rivalry="other"),
        edit_trailers(2, Change_Id=["tools-pr-1-2"]),
        lambda record: record.proposals.pop(0),
    ],
    Promise.OWN_DIFF: [edit_proposal(1, edits={"t/b": "other"}), edit_proposal(1, edits={"t/b": "t/b", "t/x": None})],
    Promise.PULL_REQUEST_STATE: [
        edit_proposal(1, is_merged=False),
        edit_proposal(3, has_label=True),
        edit_proposal(3, comment_count=0),
    ],
    Promise.PUSHED_ONCE: [
        lambda record: record.changes["pr-1-1"].update(state="failed"),
        lambda record: record.changes["pr-1-1"]["verdict"].update(commit="a0"),
        lambda record: record.changes["pr-1-1"]["verdict"].update(lost=True),
        combine_mutations(
            lambda record: record.host_restores.append({"action": "accept-loss", "start": 4, "end": 6}),
            lambda record: record.changes["pr-1-1"].update(resolved_at_ms=5000, verdict={"commit": "a1", "lost": True}),
        ),
    ],
    Promise.DURABLE: [lambda record: record.changes.pop("pr-1-1")],
    Promise.SAME_EVENTS: [lambda record: record.event_logs[1].pop()],
    Promise.ONE_FINAL_STATE: [
        lambda record: record.event_logs[0].append({"type": "change_failed", "change": "pr-1-1"})
    ],
    Promise.LIVENESS: [lambda record: record.liveness_errors.append("not idle")],
    Promise.PROBLEM: [lambda record: record.final_queue["problems"].append({"kind": "ci_run_stuck"})],
    Promise.SAME_STATE: [lambda record: record.logged_errors.append("The state digest differs")],
}
