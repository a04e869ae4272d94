#!/usr/bin/env python3
"""Commands that release 0.4 ran, and that the node still accepts. A valid change must land. The argument names a variant.

With --control, the variant's construct is respelled. A refusal of the command at start is right too.
"""
import sys

from lib.builds_support import BASE_PORT, CONTROL
from lib.git_fixture import Fixture, report_result

COMMANDS_BY_VARIANT = {
    "subshell": ("(cd web; sleep 600 & echo $! >../pid); sh unit.sh; kill $(cat pid)", "cd web; sleep 600 & echo $! >../pid; cd ..; sh unit.sh; kill $(cat pid)"),
    "heredoc": ("sh unit.sh \"$(cat <<END\ntext\nEND\n)\"", "text=$(cat <<END\ntext\nEND\n); sh unit.sh \"$text\""),
    "awaited": ("sleep 600 & sh unit.sh & wait $!", "sleep 600 || true & sh unit.sh & wait $!"),
    "jobs": ("sleep 600 & trap 'kill $(jobs -p | xargs)' EXIT; sh unit.sh", "sleep 600 & trap 'kill $(jobs -p)' EXIT; sh unit.sh"),
    "xargs": ("sleep 600 & trap 'jobs -p | xargs -r kill' EXIT; sh unit.sh & wait $!", "sleep 600 & trap 'kill $(jobs -p)' EXIT; sh unit.sh & wait $!"),
}
variant = next((name for name in sys.argv[1:] if name in COMMANDS_BY_VARIANT), "awaited")

with Fixture({"unit.sh": "exit 0\n", "web/index.html": "old\n"}) as fixture:
    try:
        fixture.start_cluster(COMMANDS_BY_VARIANT[variant][CONTROL], "--base-port", BASE_PORT, "--build-timeout", "5s", default_sandbox=True)
    except RuntimeError as error:
        sys.exit(print(error) or (0 if "of the command" in str(error) else 2))
    fixture.push_branch("valid", {"web/index.html": "new\n"})
    fixture.submit_branch("valid")
    states = fixture.wait_for_states(["valid"], 25)
    if states != ["landed"]:
        print(fixture.run_mergeq("explain", "valid").stdout[:400], fixture.run_mergeq("logs", "valid").stdout[-400:])
    sys.exit(report_result(["landed"], states))
