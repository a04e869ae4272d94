"""Submitters of branches. A file's suffix determines how build.sh and pre-receive.sh treat it."""

import time
from random import Random

from audit.driver.common_load import cancel_change, choose_targets, create_id
from audit.driver.context import Context
from audit.driver.remote import TARGETS
from audit.record import TARGETS_FILE


class BranchSubmitter:
    def __init__(self, context: Context, random: Random) -> None:
        self._context = context
        self._random = random

    def create_commit(self, branch: str, suffix: str = "source", parent: str = "", extra_path: str = "") -> str:
        remote, commits = self._context.remote, self._context.record.branch_commits
        name = create_id(self._random, "file")
        paths = [f"{target}/{name}.{suffix}" for target in choose_targets(self._random, TARGETS)]
        paths += [extra_path] if extra_path else []
        start = time.time()
        commit = remote.create_commit(branch, parent or remote.read_tip(), {path: name + path for path in paths})
        update = {"commit": commit, "start": start, "end": time.time()}
        self._context.record.branch_updates.setdefault(branch, []).append(update)
        inherited_files = commits[parent]["files"] + commits[parent]["inherited_files"] if parent else []
        commits[commit] = {"files": paths, "inherited_files": inherited_files}
        return commit

    def submit_branch(self, branch: str, change: str = "") -> None:
        body = {"id": change or branch, "ref": branch}
        self._context.client.send_with_retries("submit", "/v1/branch-submissions", body, body["id"])

    def submit_plain_change(self, branch: str) -> None:
        self.create_commit(branch, self._random.choices(["source", "defect", "rejected"], [80, 15, 5])[0])
        self.submit_branch(branch)

    def submit_repeatedly(self, branch: str) -> None:
        self.submit_plain_change(branch)
        self.submit_branch(branch, f"{branch}-alias")
        self._context.remote.run_git("update-ref", "-d", f"refs/heads/{branch}")
        self.submit_branch(branch)

    def submit_and_cancel(self, branch: str) -> None:
        self.submit_plain_change(branch)
        cancel_change(self._context, branch, self._random.uniform(0.5, 2))

    def submit_stack(self, branch: str) -> None:
        parent = ""
        for depth in range(3):
            suffix = "defect" if self._random.random() < 0.15 else "source"
            parent = self.create_commit(f"{branch}-{depth}", suffix, parent)
            self.submit_branch(f"{branch}-{depth}")

    def submit_and_supersede(self, branch: str) -> None:
        commit = self.create_commit(branch)
        self.submit_branch(branch)
        self._context.load_ended.wait(self._random.uniform(0, 1.5))
        self.create_commit(branch, parent=self._random.choice([commit, ""]))
        self.submit_branch(branch, f"{branch}-revised")

    def submit_invalid_graph(self, branch: str) -> None:
        self.create_commit(branch, extra_path=TARGETS_FILE)
        self.submit_branch(branch)

    def submit_conflicting_pair(self, branch: str) -> None:
        """The two changes either add the same path, or merge cleanly and fail to build together."""
        target, number = self._random.choice(TARGETS), self._random.getrandbits(32)
        is_textual = self._random.random() < 0.5
        for side in "ab":
            path = f"{target}/{number}.conflict" if is_textual else f"{target}/{side}.pair-{number}"
            self.create_commit(f"{branch}-{side}", extra_path=path)
        for side in "ab":
            self.submit_branch(f"{branch}-{side}")


def submit_branches(context: Context, random: Random) -> None:
    submitter = BranchSubmitter(context, random)
    weights = {
        submitter.submit_plain_change: 4,
        submitter.submit_repeatedly: 1,
        submitter.submit_and_cancel: 2,
        submitter.submit_stack: 1,
        submitter.submit_and_supersede: 1,
        submitter.submit_conflicting_pair: 1,
    }
    while not context.load_ended.wait(random.uniform(0.5, 4)):
        random.choices(list(weights), list(weights.values()))[0](create_id(random))


def submit_invalid_graphs(context: Context, random: Random) -> None:
    while not context.load_ended.wait(random.uniform(10, 20)):
        BranchSubmitter(context, random).submit_invalid_graph(create_id(random))
