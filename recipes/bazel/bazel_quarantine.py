"""Proves that quarantined tests are the only cause of a Bazel test's failure. Bazel does not reveal why a test runner has failed."""

from __future__ import annotations

import re
from pathlib import Path

from bazel_events import Attempt, BazelRun
from junit_reports import TestCase, collect_cases, has_only_quarantined_failures

# Marks the report that Bazel writes for a runner without one. Its only test stands for the whole run.
GENERATED_REPORT_TEXT = b"Generated test.log"
PYTEST_REPORT_TEXT = re.compile(rb'<testsuites? name="pytest')
PYTEST_KEYWORD = re.compile(r"[\w:+.\[\]/-]+")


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
    """Returns the variables that make a runner skip exactly `cases`. A runner that ignores them repeats all its tests."""
    return {
        "MERGEQ_SKIPPED_TESTS": "\n".join(case.name for case in cases),
        "GTEST_FILTER": "-" + ":".join(f"{case.class_name}.{case.case_name}" for case in cases),
    }


def format_pytest_options(excluded_cases: list[TestCase], other_cases: set[TestCase]) -> str:
    """pytest compares substrings and ignores case, so the expression includes again those of `other_cases` that it would exclude."""

    def list_terms(cases: list[TestCase]) -> list[str]:
        keywords = ((case.class_name.rpartition(".")[2], case.case_name) for case in cases)
        return [f"({parent} and {name})" for parent, name in keywords if PYTEST_KEYWORD.fullmatch(parent) and PYTEST_KEYWORD.fullmatch(name)]

    similar_cases = sorted(case for case in other_cases if any(excluded.case_name.lower() in case.name.lower() for excluded in excluded_cases))
    exclusions = list_terms(excluded_cases)
    return "-k '" + " or ".join([f"not ({' or '.join(exclusions)})", *list_terms(similar_cases)]) + "'" if exclusions else ""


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
    # A rerun overwrites the reports of the shards that have passed.
    passed_cases = collect_cases(run.list_reports(label), "passed")
    filter_options = list_filter_options(failed_cases, run.rule_kinds.get(label, ""))

    def rerun_target(options: list[str], variables: dict[str, str]) -> set[TestCase] | None:
        """Returns the passed and the skipped tests, or None unless the target passes."""
        # The project's own value of a variable may make its tests stricter.
        variables = {name: value for name, value in variables.items() if not any(name in option for option in run.options)}
        rerun = BazelRun(directory, variables)
        rerun.run_command([*arguments, *options, *(f"--test_env={name}" for name in variables)], [pattern])
        if label not in rerun.list_passed_labels() or not rerun.tests_by_label[label]:
            return None
        return collect_cases(rerun.list_reports(label), "passed") | collect_cases(rerun.list_reports(label), "skipped")

    def passes_in_pytest() -> bool:
        """The first run may have stopped early, so pytest first lists all tests. The rerun must report each of the others."""
        listed_cases = rerun_target([], {"PYTEST_ADDOPTS": "--setup-plan"}) or set()
        failed_names = {case.name for case in failed_cases}
        other_cases = {case for case in listed_cases if case.name not in failed_names}
        if not failed_names <= {case.name for case in listed_cases}:
            return False
        # pytest fails if it has no test to run.
        if not other_cases:
            return True
        rerun_cases = rerun_target([], {"PYTEST_ADDOPTS": format_pytest_options(failed_cases, other_cases)}) or set()
        return {case.name for case in other_cases} <= {case.name for case in rerun_cases}

    def passes_with_exclusions() -> bool:
        cases = rerun_target(filter_options, create_exclusion_variables(failed_cases))
        # A runner that misreads a filter passes without running a test.
        runs_tests = not filter_options or any(case.outcome == "passed" for case in cases or ())
        return cases is not None and passed_cases <= cases and runs_tests

    print(f"Running {label} again without its quarantined tests.", flush=True)
    is_pytest = any(PYTEST_REPORT_TEXT.search(report.read_bytes()) for report in reports)
    if passes_in_pytest() if is_pytest else passes_with_exclusions():
        return True
    print(f"Running {label} again with all its tests.", flush=True)
    if rerun_target([], {}) is not None:
        return True
    print(f"The quarantine does not apply to {label}, because no rerun has shown that its other tests pass.", flush=True)
    return False
