"""Proves that quarantined tests are the only cause of a Bazel test's failure. Bazel does not reveal why a test runner has failed."""

from __future__ import annotations

import re
from pathlib import Path

from bazel_events import Attempt, BazelRun
from junit_reports import TestCase, collect_cases, has_only_quarantined_failures

# Marks the report that Bazel writes for a runner without one. Its only test stands for the whole run.
GENERATED_REPORT_TEXT = b"Generated test.log"


def list_failed_attempts(run: BazelRun, label: str) -> list[Attempt]:
    return [attempt for attempt in run.list_attempts(label) if attempt.status != "PASSED"]


def may_be_excused(run: BazelRun, label: str) -> bool:
    """Returns whether the reports of the failed target `label` name only quarantined tests."""
    attempts = list_failed_attempts(run, label)
    return (
        label not in run.unbuilt_labels
        and bool(attempts)
        and all(attempt.status == "FAILED" and has_only_quarantined_failures(label, attempt.reports) for attempt in attempts)
    )


def create_exclusion_variables(cases: list[TestCase]) -> dict[str, str]:
    """Returns the variables that make a runner skip `cases`. A runner that ignores them repeats all its tests."""
    variables = {
        "MERGEQ_SKIPPED_TESTS": "\n".join(case.name for case in cases),
        "GTEST_FILTER": "-" + ":".join(f"{case.class_name}.{case.case_name}" for case in cases),
    }
    # pytest compares these expressions with the names of a test and of its class or module.
    keywords = [(case.class_name.rpartition(".")[2], case.case_name) for case in cases]
    if all(re.fullmatch(r"[\w:+.\[\]/-]+", word) for words in keywords for word in words):
        variables["PYTEST_ADDOPTS"] = "-k '" + " and ".join(f"not ({parent} and {name})" for parent, name in keywords) + "'"
    return variables


def list_filter_options(cases: list[TestCase], rule_kind: str) -> list[str]:
    """Returns the `--test_filter` that excludes `cases`, if its syntax for `rule_kind` is known."""

    def escape_name(name: str) -> str:
        # Some launchers of Bazel split arguments at spaces.
        return re.escape(name).replace("\\ ", r"\x20")

    if re.search(r"java|jvm|junit", rule_kind):
        return ["--test_filter=^(?!(?:" + "|".join(escape_name(case.name) for case in cases) + ")$)"]
    if rule_kind.startswith("go_test"):
        return ["--test_filter=" + ",".join(f"-^{escape_name(case.case_name)}$" for case in cases if "/" not in case.case_name)]
    return []


def passes_without_failed_tests(run: BazelRun, label: str, pattern: str, arguments: list[str], directory: Path) -> bool:
    """Runs the target `label`, for which `may_be_excused` holds, without its failed tests, and if that fails with them."""
    reports = [report for attempt in list_failed_attempts(run, label) for report in attempt.reports]
    if all(GENERATED_REPORT_TEXT in report.read_bytes() for report in reports):
        return True
    failed_cases = sorted(collect_cases(reports, "failed"))
    required_cases = collect_cases(run.list_reports(label), "passed")
    # The project's own value of a variable may make its tests stricter.
    variables = {name: value for name, value in create_exclusion_variables(failed_cases).items() if not any(name in option for option in run.options)}
    filter_options = list_filter_options(failed_cases, run.rule_kinds.get(label, ""))

    def rerun_target(options: list[str], added_variables: dict[str, str]) -> set[TestCase] | None:
        """Returns the passed tests, or None unless the target passes."""
        rerun = BazelRun(directory, added_variables)
        rerun.run_command([*arguments, *options, *(f"--test_env={name}" for name in added_variables)], [pattern])
        has_passed = label in rerun.list_passed_labels() and rerun.tests_by_label[label]
        return collect_cases(rerun.list_reports(label), "passed") if has_passed else None

    print(f"Running {label} again without its quarantined tests.", flush=True)
    passed_cases = rerun_target(filter_options, variables)
    # A runner that misreads a filter passes without running a test.
    if passed_cases is not None and required_cases <= passed_cases and (passed_cases or not filter_options):
        return True
    print(f"Running {label} again with all its tests.", flush=True)
    if rerun_target([], {}) is not None:
        return True
    print(f"The quarantine does not apply to {label}, because no rerun has shown that its other tests pass.", flush=True)
    return False
