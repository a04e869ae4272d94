"""Builds and tests the targets of a mergeq build, and reports their results. build.sh starts it."""

from __future__ import annotations

import itertools
import os
import re
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from bazel_events import BazelRun
from bazel_quarantine import may_be_excused, passes_without_failed_tests
from junit_reports import log_result_errors, report_target
from recipe import list_submodules, report_error_locations

ALL_RULES = "//..."
QUIET_OPTIONS = ("--ui_event_filters=-error,-info", "--noshow_progress")
BUILD_FAILED_STATUS = 1
TESTS_FAILED_STATUS = 3
NO_TESTS_STATUS = 4
# In a file of patterns, Bazel 7 misreads text that is not ASCII, drops the text after '#', and strips spaces.
LITERAL_PATTERN = re.compile(r'[!"$-~]*')


def convert_to_wildcard(label: str) -> str:
    """Returns a pattern for the package of `label`, or for a parent directory if a file of patterns cannot name that package."""
    package = label.split(":", 1)[0]
    if LITERAL_PATTERN.fullmatch(package):
        return f"{package}:all"
    return "/".join([*itertools.takewhile(LITERAL_PATTERN.fullmatch, package.split("/")), "..."])


def convert_to_pattern(label: str) -> str:
    return label if LITERAL_PATTERN.fullmatch(label) else convert_to_wildcard(label)


def expand_all_rules(arguments: list[str], directory: Path) -> BazelRun:
    """Asks Bazel what `bazel test //...` builds with these options. Exits if a package does not load."""
    expansion = BazelRun(directory)
    # Bazel would log an error, because this command runs no test.
    if expansion.run_command([*arguments, "--noanalyze", *QUIET_OPTIONS], [ALL_RULES]).status in (0, NO_TESTS_STATUS):
        return expansion
    expansion = BazelRun(directory)
    status, locations = expansion.run_command([*arguments, "--noanalyze"], [ALL_RULES])
    if status not in (0, NO_TESTS_STATUS):
        report_error_locations(locations)
        sys.exit(status)
    return expansion


def select_patterns(requested: set[str], arguments: list[str], directory: Path) -> dict[str, str] | None:
    """Returns a pattern for each target that `bazel test //...` builds for `requested`, or None if those are unknown."""
    expansion = expand_all_rules(arguments, directory)
    labels = expansion.expanded_labels
    automatic_labels = labels
    if any("build_manual_tests" in option for option in expansion.options):
        automatic_labels = expand_all_rules([*arguments, "--nobuild_manual_tests"], directory).expanded_labels
    if labels is None or automatic_labels is None or not expansion.is_readable:
        return None
    known_names = labels | expansion.tests_by_suite.keys()
    for name in sorted(requested - known_names):
        print(f"Skipping {name}, which `bazel test {ALL_RULES}` does not build in this tree.", file=sys.stderr)
    # The target command does not see the packages of a submodule, so any change can affect them.
    prefixes = tuple(f"//{path}{separator}" for path in list_submodules() for separator in ":/")
    names = {name for name in known_names if name in requested or name.startswith(prefixes)}
    selected = labels & names.union(*(expansion.tests_by_suite.get(name, ()) for name in names))
    # Bazel runs a manual test that a pattern names, but only builds one that a wildcard includes.
    return {label: convert_to_pattern(label) if label in automatic_labels else convert_to_wildcard(label) for label in selected}


def run_patterns(patterns_by_label: dict[str, str] | None, arguments: list[str], directory: Path) -> int:
    """Builds and tests the given targets, or all for None. It reports a failure at once, and the passes at the end."""
    run = BazelRun(directory)
    failed_labels: set[str] = set()
    excusable_labels: set[str] = set()

    def report_failure(label: str) -> None:
        failed_labels.add(label)
        report_target(label, run.list_reports(label), has_passed=False)

    def handle_failure(label: str) -> None:
        if label not in failed_labels:
            if may_be_excused(run, label):
                excusable_labels.add(label)
            else:
                report_failure(label)

    patterns = [ALL_RULES] if patterns_by_label is None else sorted(set(patterns_by_label.values()))
    status, locations = run.run_command(arguments, patterns, handle_failure)
    passed_labels = run.list_passed_labels() if status in (0, BUILD_FAILED_STATUS, TESTS_FAILED_STATUS, NO_TESTS_STATUS) else set()
    for label in sorted(excusable_labels - failed_labels):
        with log_result_errors(f"the reports of {label}"):
            if run.is_readable and passes_without_failed_tests(run, label, convert_to_pattern(label), arguments, directory):
                passed_labels.add(label)
        if label not in passed_labels:
            report_failure(label)

    accounted_labels = passed_labels | run.incompatible_labels
    is_excused = status == TESTS_FAILED_STATUS and bool(excusable_labels) and (run.expanded_labels or {ALL_RULES}) <= accounted_labels
    has_passed = status in (0, NO_TESTS_STATUS) or (is_excused and not failed_labels)
    if has_passed and (unaccounted_labels := (patterns_by_label or {}).keys() - accounted_labels):
        print(f"Building {ALL_RULES}, because Bazel's events do not show a result for {min(unaccounted_labels)}.", flush=True)
        return run_patterns(None, arguments, directory)
    for label in sorted(passed_labels):
        report_target(label, run.list_repeated_reports(label) + run.list_reports(label), has_passed=True)
    report_error_locations([] if has_passed else locations)
    return 0 if has_passed else status


def build_targets(arguments: list[str], directory: Path) -> int:
    requested = set(Path(os.environ["MERGEQ_TARGETS_FILE"]).read_text(encoding="utf-8").split("\n")) - {""}
    # In a check of the mainline, a cached pass would hide a test that its environment has broken.
    if os.environ.get("MERGEQ_CHANGE_ID") == "":
        arguments = [*arguments, "--nocache_test_results"]
    patterns_by_label = None if "*" in requested else select_patterns(requested, arguments, directory)
    return 0 if patterns_by_label == {} else run_patterns(patterns_by_label, arguments, directory)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        sys.exit(build_targets(sys.argv[1:], Path(temporary_directory)))
