#!/usr/bin/env python3
"""On the team's CI, a quarantined test that fails in every run shows 0 consecutive failures.

Each run uploads its reports with 'mergeq ci upload' and passes. With --control, a worker writes the same reports.
"""
from lib.ci_support import *

TEST_NAME, CHANGE_COUNT = "shop.CartTest#timing", 3
REPORT_FILES = {
    "reports/cart.xml": '<testsuite name="cart"><testcase classname="shop.CartTest" name="timing"><failure message="broken"/></testcase></testsuite>\n',
    "reports/targets.tsv": "passed\tcart\tcart.xml\n",
}


def run_pipeline(run: Run) -> None:
    ci.post_status(run, "ci/linux", "pending")
    print(host.run_mergeq("ci", "upload", run.branch, f"{host.clone}/reports").stdout, end="")
    ci.post_status(run, "ci/linux", "success")


with CiFixture({"cart/base": "text\n", **REPORT_FILES, **create_targets_file(cart=["cart"])}) as host:
    if IS_CONTROL:
        host.start_connected_cluster(build_command='cp reports/* "$MERGEQ_TEST_REPORTS_DIRECTORY"')
    else:
        ci = PollingCi(host)
        ci.handler = run_pipeline
        host.start_ci_cluster(checks=["ci/linux"], budget=2)
    host.require_mergeq("quarantine", TEST_NAME, "--until", "7d", "--reason", "SHOP-123")
    for index in range(CHANGE_COUNT):
        number = host.queue_pull_request(f"change-{index}", {f"cart/{index}": "text\n"})
        require_condition(lambda number=number: host.get_pull_request(number)["merged"], f"pull request {number} did not land")
    time.sleep(3)
    host.print_mergeq("tests")
    failure_count = int(re.search(r"admin\s+(\d+)", host.require_mergeq("quarantine"))[1])
    expected = f"at least {CHANGE_COUNT} consecutive failures"
    sys.exit(report_result(expected, expected if failure_count >= CHANGE_COUNT else f"{failure_count} consecutive failures"))
