#!/usr/bin/env python3
"""The operator sets `repository.target_command` and restarts the coordinator while a change is pending.

Both graphs are complete, and differ only in their names: `app` and `//app`. The pending change deletes a function, and a later
change adds a call of it. With --control the coordinator restarts with the same setting.
"""
import json
import sys

from lib.ops_support import (
    CONTROL,
    GitSite,
    edit_file,
    get_base_port,
    report_result,
    require,
    wait_until,
)

FORMAT = "mergeq-targets/1"
FILES = {
    ".mergeq/targets.yaml": json.dumps({"format": FORMAT, "targets": [{"name": "app", "paths": ["app"]}]}),
    "graph.json": json.dumps({"format": FORMAT, "targets": [{"name": "//app", "paths": ["app"]}]}),
    "app/library.sh": "greet() { true; }\nwave() { true; }\n",
    "app/main.sh": "greet\n",
}
BUILD_COMMAND = "sleep 8; . app/library.sh; . app/main.sh"

with GitSite(FILES) as site:
    site.start_cluster(get_base_port(27310), BUILD_COMMAND)
    site.push_branch("delete", {"app/library.sh": "greet() { true; }\n"})
    site.push_branch("call", {"app/main.sh": "greet\nwave\n"})
    site.run_mergeq("pause", "--reason", "stands for a build of 20 minutes")
    site.submit_branch("delete")
    if not CONTROL:
        edit_file(f"{site.get_machine('coordinator-1')}/coordinator.yaml", r"^repository:$", "repository:\n  target_command: cat graph.json")
    site.stop_nodes("coordinator-1")
    site.start_node("coordinator-1")
    site.wait_until_ready()
    site.submit_branch("call")

    def has_finished_build(change_id):
        return any(build.get("result") in ("passed", "failed") for build in site.send_request(f"/v1/changes/{change_id}")[1].get("builds", []))

    require(wait_until(lambda: has_finished_build("delete") and has_finished_build("call"), 120), "no build finished")
    for name in ("delete", "call"):
        print(name, "has the targets", site.send_request(f"/v1/changes/{name}")[1]["targets"])
    site.run_mergeq("resume")
    states = {name: site.wait_for_final_state(name, 150) for name in ("delete", "call")}
    site.run_git("fetch", "origin")
    print(site.run_git("show", "origin/main:app/library.sh", "origin/main:app/main.sh"))
    sys.exit(report_result({"delete": "landed", "call": "failed:build_failed"}, states))
