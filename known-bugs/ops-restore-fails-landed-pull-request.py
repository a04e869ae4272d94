#!/usr/bin/env python3
"""A pull request that landed just before the cluster was lost must show as merged after the restore, and its child must land.

Both are labelled after the backup. Gitea's API answers the request that marks the parent as merged with status 502 until the cluster stops.
With --control, the cluster is only restarted. With --merge, pull requests land as merge commits instead of squashed ones.
With --completed, no request fails, so the parent shows as merged before the cluster stops.
"""
import sys
from collections.abc import Callable

from lib.ci_support import (
    IS_CONTROL,
    CiFixture,
    list_comments,
    report_result,
    require_condition,
    start_proxy,
    wait_until,
)
from lib.ops_support import shorten_leases

Response = tuple[int, list[tuple[str, str]], bytes]


def refuse_merge_request(method: str, path: str, forward: Callable[[], Response]) -> Response:
    return (502, [], b"Bad Gateway") if method == "POST" and path.endswith("/merge") else forward()


def describe_pull_request(fixture: CiFixture, number: int) -> str:
    print(f"pull request {number}:", fixture.get_queue_status(number), *list_comments(fixture, number))
    return "merged" if fixture.get_pull_request(number)["merged"] else f"not merged ({fixture.get_queue_status(number)})"


def main() -> int:
    with CiFixture() as fixture:
        proxy, gate = start_proxy(fixture), f"{fixture.directory}/gate"
        fixture.start_connected_cluster("--merge-method", "merge" if "--merge" in sys.argv else "squash", cluster_options=("--budget", "12"),
                                        build_command=f"while [ -e child.txt ] && [ ! -e '{gate}' ]; do sleep 0.2; done")
        fixture.require_mergeq("backup", f"{fixture.directory}/queue.zip")
        fixture.block_builds()
        parent = fixture.queue_pull_request("parent")
        require_condition(lambda: "Queued" in fixture.get_queue_status(parent), "the parent is queued")
        child = fixture.queue_pull_request("child", base="parent")
        require_condition(lambda: "Queued" in fixture.get_queue_status(child), "the child is queued")
        forward_all = proxy.handler
        if "--completed" not in sys.argv:
            proxy.handler = refuse_merge_request
        fixture.unblock_builds()
        require_condition(lambda: fixture.get_change(f"pr-{parent}-1")["state"] == "landed", "the parent lands")
        require_condition(lambda: any(path.endswith("/merge") for _, _, path, _ in proxy.requests), "the queue tries to mark the parent as merged")
        if "--completed" in sys.argv:
            require_condition(lambda: fixture.get_queue_status(parent).startswith("success"), "the parent shows its landing")
        fixture.require_mergeq("cluster", "down", "--data-dir", fixture.cluster)
        proxy.handler = forward_all
        shorten_leases(fixture.cluster)
        if not IS_CONTROL:
            fixture.require_mergeq("restore", f"{fixture.directory}/queue.zip", "--data-dir", fixture.cluster)
        open(gate, "w").close()
        fixture.require_mergeq("cluster", "up", "--data-dir", fixture.cluster)
        fixture.require_mergeq("resume", "--all-queues")
        wait_until(lambda: all(fixture.get_pull_request(number)["merged"] for number in (parent, child)), 30)
        print("files on the mainline:", fixture.list_mainline_files())
        return report_result("merged, merged", ", ".join(describe_pull_request(fixture, number) for number in (parent, child)))


sys.exit(main())
