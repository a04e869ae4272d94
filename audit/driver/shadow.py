"""A team that merges on the host, while the cluster is in shadow mode."""

import time
from random import Random

from audit.driver.common_load import create_id
from audit.driver.context import Context
from audit.driver.polling import wait_until
from audit.driver.pull_requests import REPORT_TIMEOUT_S, send_request
from audit.driver.remote import MAINLINE, TARGETS

MERGE_TIMEOUT_S = 60


def merge_files(context: Context, random: Random, files: dict[str, str | None], expected_outcome: str) -> None:
    remote, url, branch = context.remote, context.get_gitea().get_push_url("root"), create_id(random)
    commit = remote.create_commit(branch, remote.read_tip(), files)
    remote.run_git("push", url, branch)
    number = send_request(context, "POST", "/pulls", {"head": branch, "base": "main", "title": branch})["number"]
    body = {"Do": random.choice(["merge", "squash", "rebase"])}

    def try_merge() -> bool:
        """Gitea refuses a merge while it checks for conflicts."""
        try:
            send_request(context, "POST", f"/pulls/{number}/merge", body)
        except RuntimeError:
            return False
        return True

    if not wait_until(try_merge, MERGE_TIMEOUT_S):
        raise TimeoutError(f"Gitea did not merge pull request {number} within {MERGE_TIMEOUT_S} s")
    tip = send_request(context, "GET", f"/pulls/{number}")["merge_commit_sha"]
    remote.run_git("fetch", url, f"{MAINLINE}:{MAINLINE}")
    context.record.merges.append({"number": number, "head": commit, "commit": tip, "outcome": expected_outcome})


def merge_pull_requests(context: Context, random: Random) -> None:
    """A defect is the only change of its target until its fix, so each merge has one correct outcome."""
    while not context.load_ended.is_set():
        broken_target, *other_targets = random.sample(TARGETS[:6], 4)
        defect = f"{broken_target}/{create_id(random, 'file')}.defect"
        merge_files(context, random, {defect: defect}, "would_reject")
        for target in other_targets:
            time.sleep(random.uniform(0, 2))
            merge_files(context, random, {f"{target}/{create_id(random, 'file')}.source": target}, "would_land")
        merge_files(context, random, {defect: None}, "would_land")


def list_host_writes(context: Context) -> list[object]:
    """Returns everything on the host that the team did not create."""
    gitea, merges = context.get_gitea(), context.record.merges
    paths = ["/labels", "/hooks", "/branch_protections", "/issues/comments"]
    paths += [f"/statuses/{merge[key]}" for merge in merges for key in ("head", "commit")]
    writes = [entry for path in paths for entry in send_request(context, "GET", path, user="root")]
    commits = {merge["head"] for merge in merges} | {merges[-1]["commit"]}
    refs = context.remote.run_git("ls-remote", gitea.url).splitlines()
    return writes + [ref for ref in refs if ref.split()[0] not in commits or "mergeq" in ref]


def collect_shadow_report(context: Context) -> None:
    record = context.record

    def has_every_outcome() -> bool:
        report = context.client.send_with_retries("read_shadow_report", "/v1/shadow-report")["response"]
        record.reported_merges = report["merges"]
        return sum(merge["outcome"] != "pending" for merge in report["merges"]) >= len(record.merges)

    wait_until(has_every_outcome, REPORT_TIMEOUT_S)
    record.host_writes = list_host_writes(context)
