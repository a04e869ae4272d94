"""Runs `bazel test`, and follows its build events."""

from __future__ import annotations

import json
import shutil
import tempfile
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import unquote, urlsplit

from junit_reports import log_result_errors
from print_targets import decode_name
from recipe import LineFollower, ToolResult, list_file_locations, run_tool

TEST_OPTIONS = (
    "--keep_going --test_keep_going --notest_runner_fail_fast --test_output=errors --skip_incompatible_explicit_targets"
    " --nobuild_event_json_file_path_conversion"
)
PASSED_STATUSES = ("PASSED", "FLAKY")
FAILED_STATUSES = ("FAILED", "TIMEOUT", "FAILED_TO_BUILD")


class Attempt(NamedTuple):
    """One run of a test's shard."""

    status: str
    reports: list[Path]


def decode_label(label: str) -> str:
    """Only the label of another repository keeps its prefix."""
    name = decode_name(label)
    return name.lstrip("@") if name.lstrip("@").startswith("//") else name


def list_child_labels(event: dict[str, Any], kind: str) -> set[str]:
    return {decode_label(child[kind]["label"]) for child in event.get("children", []) if kind in child}


def list_error_locations(line: str) -> list[str]:
    return [] if "warning" in line.lower() else list_file_locations(line)


class BazelRun:
    """One command, and what its events say about the targets that its patterns denote."""

    def __init__(self, parent_directory: Path, variables: dict[str, str] | None = None) -> None:
        """`variables` are added to the environment of Bazel's client."""
        self.program = ["env", *(f"{name}={value}" for name, value in (variables or {}).items()), "bazel"]
        self.directory = Path(tempfile.mkdtemp(dir=parent_directory))
        self.events = LineFollower(self.directory / "events")
        self.is_readable = True
        self.options: list[str] = []
        # None until Bazel has expanded the patterns. It replaces a `test_suite` with its tests.
        self.expanded_labels: set[str] | None = None
        self.tests_by_suite: dict[str, set[str]] = {}
        self.rule_kinds: dict[str, str] = {}
        # The tests that Bazel runs for each target that it has built. An alias runs the test that it names.
        self.tests_by_label: dict[str, set[str]] = {}
        self.unbuilt_labels: set[str] = set()
        self.incompatible_labels: set[str] = set()
        self.test_statuses: dict[str, str] = {}
        # The last attempt, by test and then by shard and run.
        self.attempts: dict[str, dict[str, Attempt]] = defaultdict(dict)
        # The reports of the failed attempts that Bazel has repeated, by test.
        self.repeated_reports: dict[str, list[Path]] = defaultdict(list)

    def run_command(self, arguments: list[str], patterns: list[str], on_failure: Callable[[str], None] = lambda label: None) -> ToolResult:
        """Calls `on_failure` as soon as a target has failed, and possibly again."""
        (self.directory / "patterns").write_text("".join(f"{pattern}\n" for pattern in patterns), encoding="utf-8")
        files = [f"--target_pattern_file={self.directory / 'patterns'}", f"--build_event_json_file={self.events.path}"]

        def read_events() -> None:
            if self.is_readable:
                self.is_readable = False
                with log_result_errors("Bazel's build events"):
                    for event in map(json.loads, self.events.read_lines()):
                        for label in sorted(self.add_event(event)):
                            on_failure(label)
                    self.is_readable = True

        return run_tool([*self.program, "test", *arguments, *TEST_OPTIONS.split(), *files], ".", list_error_locations, read_events)

    def add_event(self, event: dict[str, Any]) -> set[str]:
        """Returns the targets whose failure `event` shows."""
        ((kind, subject),) = event["id"].items()
        if kind == "optionsParsed":
            self.options = event.get(kind, {}).get("cmdLine", [])
        elif kind == "pattern" and "expanded" in event:
            self.expanded_labels = list_child_labels(event, "targetConfigured")
            for suite in event["expanded"].get("testSuiteExpansions", []):
                self.tests_by_suite.setdefault(decode_label(suite["suiteLabel"]), set()).update(map(decode_label, suite.get("testLabels", [])))
        elif kind in ("targetConfigured", "targetCompleted", "testResult", "testSummary"):
            return self.add_target_event(kind, decode_label(subject["label"]), subject, event)
        return set()

    def add_target_event(self, kind: str, label: str, subject: dict[str, Any], event: dict[str, Any]) -> set[str]:
        reason = event.get("aborted", {}).get("reason")
        if reason in ("LOADING_FAILURE", "ANALYSIS_FAILURE") or ("completed" in event and not event["completed"].get("success")):
            self.unbuilt_labels.add(label)
            return {label}
        if "aspect" in subject:
            return set()
        if reason == "SKIPPED" and kind in ("targetConfigured", "targetCompleted"):
            self.incompatible_labels.add(label)
        elif "configured" in event:
            self.rule_kinds[label] = event["configured"].get("targetKind", "")
        elif "completed" in event:
            self.tests_by_label[label] = list_child_labels(event, "testSummary")
            return {label} if self.list_failed_tests(label) else set()
        elif "testResult" in event:
            key = f"{subject.get('shard')} {subject.get('run')}"
            if key in self.attempts[label]:
                self.repeated_reports[label] += self.attempts[label][key].reports
            self.attempts[label][key] = self.read_attempt(event["testResult"])
        elif "testSummary" in event:
            self.test_statuses[label] = event["testSummary"].get("overallStatus", "")
            if self.test_statuses[label] in FAILED_STATUSES:
                return {other for other, tests in self.tests_by_label.items() if label in tests}
        return set()

    def read_attempt(self, result: dict[str, Any]) -> Attempt:
        """Copies the reports of a failed attempt, because a rerun overwrites them."""
        uris = (urlsplit(output.get("uri", "")) for output in result.get("testActionOutput", []) if output["name"] == "test.xml")
        reports = [Path(decode_name(unquote(uri.path))) for uri in uris if uri.scheme == "file"]
        status = result.get("status", "")
        if status != "PASSED":
            reports = [shutil.copyfile(path, Path(tempfile.mkdtemp(dir=self.directory), path.name)) for path in reports if path.is_file()]
        return Attempt(status, reports)

    def list_failed_tests(self, label: str) -> set[str]:
        return {test for test in self.tests_by_label.get(label, ()) if self.test_statuses.get(test) in FAILED_STATUSES}

    def list_attempts(self, label: str) -> list[Attempt]:
        return [attempt for test in sorted(self.tests_by_label.get(label, ())) for attempt in self.attempts[test].values()]

    def list_reports(self, label: str) -> list[Path]:
        return [report for attempt in self.list_attempts(label) for report in attempt.reports]

    def list_repeated_reports(self, label: str) -> list[Path]:
        return [report for test in sorted(self.tests_by_label.get(label, ())) for report in self.repeated_reports[test]]

    def list_passed_labels(self) -> set[str]:
        """Returns the targets that were built, and whose tests have passed."""
        return {
            label
            for label, tests in self.tests_by_label.items()
            if self.is_readable and label not in self.unbuilt_labels and all(self.test_statuses.get(test) in PASSED_STATUSES for test in tests)
        }
