"""Authors who queue bursts of pull requests. A file's suffix determines how pipeline.sh and the hook treat it."""

import time
from collections.abc import Callable
from random import Random
from typing import Any

from audit.driver.common_load import choose_targets, create_id
from audit.driver.context import Context
from audit.driver.polling import wait_until
from audit.driver.queues.hosting import DEFAULT_QUEUE, Queue, run_hosted_git
from audit.driver.remote import TARGETS
from audit.record import Json

# An author starts a burst once the queue has at most this many pending changes.
MAX_PENDING_COUNT = 4
PLAIN_COUNT_PER_BURST = 9
SPECIAL_KINDS_PER_BURST = 2
WITHDRAWAL_DELAY_S = 3


class Author:
    def __init__(self, context: Context, random: Random, queue: Queue) -> None:
        self._context, self._random, self._queue = context, random, queue
        self._push_url = context.get_gitea().get_push_url("root", queue.repository)
        self._burst: list[Json] = []
        self._tip = self._previous_tip = ""

    def _send_request(self, method: str, path: str, body: Json | None = None, user: str = "author") -> Any:
        return self._context.get_gitea().send_request(method, f"/repos/root/{self._queue.repository}{path}", body, user)

    def _create_files(self, suffix: str = "source", min_target_count: int = 1) -> dict[str, str | None]:
        name, targets = create_id(self._random, "file"), set()
        while len(targets) < min_target_count:
            targets.update(choose_targets(self._random, TARGETS[:10]))
        paths = [f"{target}/{name}.{'source' if index else suffix}" for index, target in enumerate(sorted(targets))]
        return {path: path for path in paths}

    def _add_branch(self, kind: str, expected: str, edits: dict[str, str | None], parent: Json | None = None) -> Json:
        branch = create_id(self._random)
        commit = self._context.remote.create_commit(branch, parent["commit"] if parent else self._tip, edits)
        entry = {"queue": self._queue.name, "kind": kind, "expected": expected, "edits": edits, "commit": commit}
        entry.update(branch=branch, base=parent["branch"] if parent else self._queue.branch)
        self._burst.append(entry)
        return entry

    def add_valid_change(self) -> None:
        self._add_branch("valid", "landed", self._create_files())

    def add_defect(self) -> None:
        self._add_branch("defect", "failed", self._create_files("defect"))

    def add_flake(self) -> None:
        """The build after the flake can skip the other targets."""
        self._add_branch("flaky", "landed", self._create_files("flaky", 3))

    def add_rejected_change(self) -> None:
        self._add_branch("rejected", "failed", self._create_files("rejected"))

    def add_unapproved_change(self) -> None:
        self._add_branch("unapproved", "open", self._create_files("unapproved"))

    def add_withdrawn_change(self) -> None:
        self._add_branch("withdrawn", "open", self._create_files("stall"))

    def _add_rivals(self, kind: str, paths: list[str]) -> None:
        rivalry = create_id(self._random, kind)
        for side, path in zip("ab", paths, strict=True):
            self._add_branch(kind, "one_of_two", {**self._create_files(), path: side})["rivalry"] = rivalry

    def add_textual_conflict(self) -> None:
        self._add_rivals("conflict", [f"{self._random.choice(TARGETS[:10])}/{create_id(self._random)}.source"] * 2)

    def add_semantic_conflict(self) -> None:
        target, number = self._random.choice(TARGETS[:10]), self._random.getrandbits(32)
        self._add_rivals("pair", [f"{target}/{side}.pair-{number}" for side in "ab"])

    def add_stack(self) -> None:
        """The child rewrites or deletes a file of its parent."""
        parent = self._add_branch("valid", "landed", self._create_files())
        edit = {next(iter(parent["edits"])): self._random.choice(["rewritten", None])}
        parent["kind"] = "stack_parent"
        self._add_branch("stack_child", "landed", {**self._create_files(), **edit}, parent)

    def add_defective_stack(self) -> None:
        parent = self._add_branch("defect", "failed", self._create_files("defect"))
        self._add_branch("orphan", "open", self._create_files(), parent)

    def add_revert(self) -> None:
        files = set(self._context.remote.run_git("ls-tree", "-r", "--name-only", self._tip).split())
        for entry in self._context.record.proposals:
            if entry["kind"] == "valid" and files.issuperset(entry["edits"]):
                entry["kind"] = "reverted"
                self._add_branch("revert", "landed", dict.fromkeys(entry["edits"]))
                return

    def add_merge(self) -> None:
        """The branch starts at an older tip, and then merges the mainline."""
        remote, edits = self._context.remote, self._create_files()
        entry = self._add_branch("merge", "landed", edits)
        own_commit = remote.create_commit(entry["branch"], self._previous_tip, edits)
        identity = ["-c", "user.name=Audit", "-c", "user.email=audit@example.com"]
        parents = ["-p", own_commit, "-p", self._tip]
        entry["commit"] = remote.run_git(
            *identity, "commit-tree", f"{entry['commit']}^{{tree}}", *parents, "-m", "Merge"
        )

    def _open_pull_requests(self) -> None:
        refspecs = [f"{entry['commit']}:refs/heads/{entry['branch']}" for entry in self._burst]
        self._context.remote.run_git("push", self._push_url, *refspecs)
        for entry in self._burst:
            body = {"head": entry["branch"], "base": entry["base"], "title": entry["branch"]}
            entry["number"] = self._send_request("POST", "/pulls", body)["number"]
            self._context.record.proposals.append(entry)
            if entry["kind"] != "unapproved":
                review = {"event": "APPROVED", "body": "Reviewed", "commit_id": entry["commit"]}
                self._send_request("POST", f"/pulls/{entry['number']}/reviews", review, "reviewer")

    def _label_pull_requests(self) -> None:
        """No build of a withdrawn change can pass until the host has acknowledged the withdrawal."""
        withdrawn = [entry for entry in self._burst if entry["kind"] == "withdrawn"]
        flags = [self._context.get_flag_file(path.split("/")[1]) for entry in withdrawn for path in entry["edits"]]
        for flag_file in flags:
            flag_file.touch()
        for entry in self._random.sample(self._burst, len(self._burst)):
            self._send_request("POST", f"/issues/{entry['number']}/labels", {"labels": ["mergeq"]})
        for entry in withdrawn:
            time.sleep(WITHDRAWAL_DELAY_S)
            self._send_request("DELETE", f"/issues/{entry['number']}/labels")
        for flag_file in flags:
            flag_file.unlink(missing_ok=True)

    def queue_burst(self, additions: list[Callable[["Author"], None]]) -> None:
        tip = run_hosted_git(self._context, self._queue.repository, "rev-parse", self._queue.branch)
        self._context.remote.run_git("fetch", "--no-write-fetch-head", self._push_url, self._queue.branch)
        self._previous_tip, self._tip, self._burst = self._tip or tip, tip, []
        for add_branches in additions:
            add_branches(self)
        self._open_pull_requests()
        self._label_pull_requests()


ADDITIONS = [
    Author.add_defect,
    Author.add_rejected_change,
    Author.add_unapproved_change,
    Author.add_withdrawn_change,
    Author.add_textual_conflict,
    Author.add_semantic_conflict,
    Author.add_stack,
    Author.add_defective_stack,
    Author.add_flake,
]


def queue_pull_requests(queue: Queue, context: Context, random: Random, flake_count: int = 0) -> None:
    """Each burst has PLAIN_COUNT_PER_BURST changes, of which flake_count are flaky, and further special ones."""
    plain_additions = [Author.add_valid_change] * (PLAIN_COUNT_PER_BURST - flake_count) + [
        Author.add_flake
    ] * flake_count
    # Release 0.5 refuses the parameter queue.
    path = "/v1/queue" if queue == DEFAULT_QUEUE else f"/v1/queue?queue={queue.name}"

    def has_room() -> bool:
        response = context.client.send_once("read_queue", path)["response"]
        return response.get("pending_count", MAX_PENDING_COUNT + 1) <= MAX_PENDING_COUNT

    author, additions = Author(context, random, queue), []
    while not context.load_ended.is_set():
        if wait_until(has_room, 1):
            additions = additions or random.sample(ADDITIONS, len(ADDITIONS))
            selected, additions = additions[:SPECIAL_KINDS_PER_BURST], additions[SPECIAL_KINDS_PER_BURST:]
            author.queue_burst([*plain_additions, *selected, Author.add_revert, Author.add_merge])
            context.load_ended.wait(4)
