#!/usr/bin/env python3
"""A fast check fails, and a slower check of the same run then uploads its test reports before it ends. mergeq refuses them and names no test.

With --control, the fast check passes.
"""
from lib.ci_support import *

TEST_NAME: str = "shop.CartTest#total"
REPORT_FILES: dict[str, str] = {
    "reports/cart.xml": '<testsuite name="cart"><testcase classname="shop.CartTest" name="total"><failure message="broken"/></testcase></testsuite>\n',
    "reports/targets.tsv": "failed\tcart\tcart.xml\n",
}
upload_statuses: list[int] = []


def run_pipeline(run: Run) -> None:
    """Runs both checks concurrently. ci/test uploads its reports before its last status, as the manual requires."""
    has_defect = "cart/defect" in run.files
    for check in ci.checks:
        ci.post_status(run, check, "pending")
    time.sleep(1)
    ci.post_status(run, "ci/lint", "failure" if has_defect and not IS_CONTROL else "success")
    time.sleep(3)
    if has_defect:
        upload_statuses.append(host.print_mergeq("ci", "upload", run.branch, f"{host.clone}/reports").returncode)
    ci.post_status(run, "ci/test", "failure" if has_defect else "success")


with CiFixture({"cart/base": "text\n", **REPORT_FILES, **create_targets_file(cart=["cart"])}) as host:
    ci = PollingCi(host, ["ci/lint", "ci/test"])
    ci.handler = run_pipeline
    host.start_ci_cluster(checks=ci.checks, budget=2)
    number: int = host.queue_pull_request("change", {"cart/defect": "text\n"})
    require_condition(lambda: host.get_queue_status(number).startswith("failure"), "no verdict", 90)
    require_condition(lambda: all(run.ended_s for run in ci.runs), "the runs did not end")
    names_test: bool = TEST_NAME in host.print_mergeq("explain", f"pr-{number}-1").stdout
    expected: str = "every upload is accepted, and explain names the test"
    sys.exit(report_result(expected, expected if not any(upload_statuses) and names_test else
                           f"{sum(map(bool, upload_statuses))} of {len(upload_statuses)} uploads are refused; test in explain: {names_test}"))
