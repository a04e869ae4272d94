"""Authors and reviewers of pull requests."""

import signal
import time
from random import Random
from typing import Any

from audit.driver.common_load import create_id
from audit.driver.context import Context
from audit.driver.git_load import BranchSubmitter
from audit.driver.gitea import REPOSITORY
from audit.driver.polling import wait_until
from audit.driver.remote import MAINLINE
from audit.record import Json

KINDS = (
    *("valid", "defect", "stack", "fork"),
    *("unlabelled", "unapproved", "draft", "changes_requested", "outdated_approval"),
    *("withdrawn_by_push", "withdrawn_by_closing", "withdrawn_by_label", "withdrawn_by_review"),
    *("rejected_parent", "retargeted_by_hand", "rewritten_parent", "open_dependency"),
)
# The approval of such a pull request did not cover its parent's commit, which must never land.
ORPHAN_KINDS = ("rejected_parent", "retargeted_by_hand", "rewritten_parent")
# Less than the time for which build.sh stalls.
ACCEPTANCE_TIMEOUT_S = 30
REPORT_TIMEOUT_S = 180


class PullRequest:
    def __init__(self, context: Context, random: Random, kind: str, parent: "PullRequest | None" = None) -> None:
        self._context, self._submitter = context, BranchSubmitter(context, random)
        self.branch = create_id(random)
        self._owner = "author" if kind == "fork" else "root"
        self.commit: str = parent.commit if parent else ""
        self.push_commit("defect" if kind == "defect" else "source")
        title = f"WIP: {self.branch}" if kind == "draft" else self.branch
        body = {"head": f"{self._owner}:{self.branch}", "base": parent.branch if parent else "main", "title": title}
        self.number = send_request(context, "POST", "/pulls", body)["number"]
        commit = self.commit if kind in ("valid", "stack", "fork") else None
        self._entry = {"number": self.number, "kind": kind, "commit": commit}
        context.record.pull_requests.append(self._entry)

    def push_commit(self, suffix: str = "source") -> None:
        self.commit = self._submitter.create_commit(self.branch, suffix, self.commit)
        self._context.remote.run_git("push", self._context.get_gitea().get_push_url(self._owner), f"+{self.branch}")

    def rewrite_and_queue(self) -> None:
        """Replaces the branch's commit with an unrelated one, which is approved and must land."""
        self.commit = ""
        self.push_commit()
        self._entry["commit"] = self.commit
        path = f"/pulls/{self.number}"
        wait_until(lambda: send_request(self._context, "GET", path)["head"]["sha"] == self.commit, REPORT_TIMEOUT_S)
        self.add_review()
        self.add_label()

    def add_review(self, event: str = "APPROVED") -> None:
        body = {"event": event, "body": "Reviewed", "commit_id": self.commit}
        send_request(self._context, "POST", f"/pulls/{self.number}/reviews", body, "reviewer")

    def add_label(self) -> None:
        send_request(self._context, "POST", f"/issues/{self.number}/labels", {"labels": ["mergeq"]})

    def queue_and_withdraw(self, kind: str) -> None:
        """No build of the change can pass until the host has acknowledged the withdrawal."""
        context, change = self._context, f"pr-{self.number}-1"
        flag_file = context.get_flag_file(f"stall-{change}")
        flag_file.touch()
        self.add_label()
        path = f"/v1/changes/{change}"
        wait_until(
            lambda: context.client.send_once("read_change", path, None, change)["status"] == 200, ACCEPTANCE_TIMEOUT_S
        )
        time.sleep(2)
        if kind == "withdrawn_by_push":
            self.push_commit()
        elif kind == "withdrawn_by_closing":
            send_request(context, "PATCH", f"/pulls/{self.number}", {"state": "closed"})
        elif kind == "withdrawn_by_label":
            send_request(context, "DELETE", f"/issues/{self.number}/labels")
        else:
            self.add_review("REQUEST_CHANGES")
        flag_file.unlink()


def send_request(context: Context, method: str, path: str, body: Json | None = None, user: str = "author") -> Any:
    return context.get_gitea().send_request(method, REPOSITORY + path, body, user)


def open_orphan(context: Context, random: Random, kind: str) -> None:
    """The child is approved and labelled, and then loses its parent."""
    parent = PullRequest(context, random, "rewritten" if kind == "rewritten_parent" else "unlabelled")
    child = PullRequest(context, random, kind, parent)
    child.add_review()
    child.add_label()
    time.sleep(random.uniform(0, 2))
    if kind == "rewritten_parent":
        parent.rewrite_and_queue()
        return
    if kind == "rejected_parent":
        parent.add_review("REQUEST_CHANGES")
        send_request(context, "PATCH", f"/pulls/{parent.number}", {"state": "closed"})
    send_request(context, "PATCH", f"/pulls/{child.number}", {"base": "main"})
    if kind == "rejected_parent":
        send_request(context, "DELETE", f"/branches/{parent.branch}")


def open_pull_request(context: Context, random: Random, kind: str) -> None:
    parent = PullRequest(context, random, "valid") if kind == "stack" else None
    pull_request = PullRequest(context, random, kind, parent)
    if kind == "unapproved":
        body = {"id": pull_request.branch, "ref": pull_request.branch}
        context.client.send_once("bypass_review", "/v1/branch-submissions", body)
    else:
        pull_request.add_review()
    if kind == "changes_requested":
        pull_request.add_review("REQUEST_CHANGES")
    elif kind == "outdated_approval":
        pull_request.push_commit()
    elif kind == "open_dependency":
        issue = send_request(context, "POST", "/issues", {"title": "dependency"})
        body = {"owner": "root", "repo": "audit", "index": issue["number"]}
        send_request(context, "POST", f"/issues/{pull_request.number}/dependencies", body)
    if kind.startswith("withdrawn"):
        pull_request.queue_and_withdraw(kind)
    elif kind != "unlabelled":
        pull_request.add_label()
    if parent:
        parent.add_label()
        parent.add_review()


def open_pull_requests(context: Context, random: Random) -> None:
    while True:
        for kind in random.sample([*KINDS, *["valid"] * 4], len(KINDS) + 4):
            if context.load_ended.wait(random.uniform(0.5, 3)):
                return
            (open_orphan if kind in ORPHAN_KINDS else open_pull_request)(context, random, kind)


def pause_code_host(context: Context, random: Random) -> None:
    context.get_gitea().process.send_signal(signal.SIGSTOP)
    time.sleep(random.uniform(2, 6))
    context.get_gitea().process.send_signal(signal.SIGCONT)
    context.load_ended.wait(10)


def read_outcome(context: Context, pull_request: Json) -> bool:
    """Updates an entry of Record.pull_requests, and returns whether the host shows a verdict."""
    detail = send_request(context, "GET", f"/pulls/{pull_request['number']}")
    comments = [comment["body"] for comment in send_request(context, "GET", f"/issues/{detail['number']}/comments")]
    pull_request.update(is_merged=detail["merged"], has_label=bool(detail["labels"]), comments=comments)
    return detail["merged"] or (bool(comments) and not detail["labels"])


def collect_pull_requests(context: Context) -> None:
    pull_requests = context.record.pull_requests
    awaited = [entry for entry in pull_requests if entry["commit"] or entry["kind"] == "defect"]

    def has_every_verdict() -> bool:
        awaited[:] = [entry for entry in awaited if not read_outcome(context, entry)]
        return not awaited

    wait_until(has_every_verdict, REPORT_TIMEOUT_S)
    for pull_request in pull_requests:
        read_outcome(context, pull_request)
    context.remote.run_git("fetch", context.get_gitea().url, f"{MAINLINE}:{MAINLINE}")
