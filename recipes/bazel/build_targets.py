"""Builds and tests the targets of a mergeq build, and reports their results. build.sh starts it."""

from __future__ import annotations

import itertools
import json
import os
import re
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import unquote, urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from junit_reports import (
    has_only_quarantined_failures,
    read_quarantined_tests,
    report_target,
)
from print_targets import decode_name
from recipe import (
    COLOR_CODE,
    LineFollower,
    list_file_locations,
    list_submodules,
    report_error_locations,
    run_tool,
)

# Bazel matches the expression against the whole list, which it formats as [a, b].
AUTOMATIC_RULES = r'//... except attr(tags, "(^\[|, )manual(, |\]$)", //...)'
# These override the options that an rc file sets for interactive queries.
QUERY_OPTIONS = "--output=label --noline_terminator_null --noconsistent_labels --noinfer_universe_scope --universe_scope="
TEST_OPTIONS = (
    "--keep_going --test_keep_going --notest_runner_fail_fast --test_output=errors --skip_incompatible_explicit_targets"
    " --nobuild_event_json_file_path_conversion"
)
BUILD_FAILED_STATUS = 1
TESTS_FAILED_STATUS = 3
NO_TESTS_STATUS = 4
# Bazel does not reveal a runner's exit status. With these lines, a runner has omitted tests, or failed for another cause than a test.
OTHER_FAILURE = re.compile(
    r"!+ (stopping after \d+ failures|Interrupted|_pytest\.outcomes\.Exit|xdist\.dsession\.Interrupted)|INTERNALERROR>"  # pytest
    r"|FAIL Required test coverage|Fatal Python error"
    r"|panic: |fatal error: "  # Go
    r"|SUMMARY: \w+Sanitizer"
)
# Marks the report that Bazel writes for a runner without one. Its only test stands for the whole run.
GENERATED_REPORT_TEXT = b"Generated test.log"


class Attempt(NamedTuple):
    """One run of a test's shard."""

    status: str
    reports: list[Path]
    logs: list[Path]


def list_outputs(result: dict[str, Any], name: str) -> list[Path]:
    uris = (urlsplit(output.get("uri", "")) for output in result.get("testActionOutput", []) if output["name"] == name)
    return [Path(decode_name(unquote(uri.path))) for uri in uris if uri.scheme == "file"]


def has_other_failure(attempt: Attempt) -> bool:
    """Returns whether the log of `attempt` shows a failure that its report lacks."""
    if any(GENERATED_REPORT_TEXT in report.read_bytes() for report in attempt.reports if report.is_file()):
        return False
    for log in filter(Path.is_file, attempt.logs):
        with log.open(encoding="utf-8", errors="replace") as file:
            if line := next((line for line in file if OTHER_FAILURE.match(COLOR_CODE.sub("", line))), None):
                print(f"The quarantine does not apply to {log}, because of: {line.strip()}", flush=True)
                return True
    return False


def is_quarantined(attempt: Attempt) -> bool:
    """Returns whether quarantined tests are the only cause of the failed `attempt`."""
    may_apply = attempt.status == "FAILED" and bool(read_quarantined_tests())
    return may_apply and not has_other_failure(attempt) and has_only_quarantined_failures(attempt.reports)


class BazelResults:
    """Follows the build events of one command. It reports a failure at once, and the passes at the end."""

    def __init__(self, events_file: Path) -> None:
        self.events = LineFollower(events_file)
        self.built_labels: set[str] = set()
        self.failed_labels: set[str] = set()
        self.undecided_labels: set[str] = set()
        self.has_quarantined_failure = False
        # The last attempt, by label and then by shard and run.
        self.attempts: dict[str, dict[str, Attempt]] = defaultdict(dict)

    def read_events(self) -> None:
        for event in map(json.loads, self.events.read_lines()):
            ((kind, subject),) = event["id"].items()
            if kind not in ("targetConfigured", "targetCompleted", "testResult", "testSummary"):
                continue
            label = decode_name(subject["label"].lstrip("@"))
            if "aborted" in event:
                if event["aborted"].get("reason") in ("LOADING_FAILURE", "ANALYSIS_FAILURE"):
                    self.add_failure(label)
                elif kind != "testResult":
                    self.undecided_labels.add(label)
            elif kind == "targetCompleted":
                self.add_completion(label, event)
            elif kind == "testResult":
                self.add_attempt(label, subject, event["testResult"])
            elif kind == "testSummary":
                self.add_summary(label, event["testSummary"].get("overallStatus"))

    def add_completion(self, label: str, event: dict[str, Any]) -> None:
        if not event["completed"].get("success"):
            self.add_failure(label)
        elif "aspect" not in event["id"]["targetCompleted"]:
            self.built_labels.add(label)
            if any("testSummary" in child for child in event.get("children", [])):
                self.undecided_labels.add(label)

    def add_attempt(self, label: str, subject: dict[str, Any], result: dict[str, Any]) -> None:
        attempt = Attempt(result.get("status", ""), list_outputs(result, "test.xml"), list_outputs(result, "test.log"))
        self.attempts[label][f"{subject.get('shard')} {subject.get('run')}"] = attempt

    def add_summary(self, label: str, status: str | None) -> None:
        failed_attempts = [attempt for attempt in self.attempts[label].values() if attempt.status != "PASSED"]
        if status in ("PASSED", "FLAKY"):
            self.undecided_labels.discard(label)
        elif status == "FAILED" and failed_attempts and all(map(is_quarantined, failed_attempts)):
            self.has_quarantined_failure = True
            self.undecided_labels.discard(label)
        elif status in ("FAILED", "TIMEOUT", "FAILED_TO_BUILD"):
            self.add_failure(label)

    def add_failure(self, label: str) -> None:
        if label not in self.failed_labels:
            self.failed_labels.add(label)
            report_target(label, self.list_reports(label), has_passed=False)

    def list_reports(self, label: str) -> list[Path]:
        return [report for attempt in self.attempts[label].values() for report in attempt.reports]

    def report_passes(self) -> None:
        for label in sorted(self.built_labels - self.failed_labels - self.undecided_labels):
            report_target(label, self.list_reports(label), has_passed=True)

    def is_excused(self) -> bool:
        """Returns whether quarantined tests explain why Bazel reports failed tests."""
        return self.has_quarantined_failure and not self.failed_labels and not self.undecided_labels & self.built_labels


def convert_to_pattern(rule: bytes) -> bytes:
    """Bazel 7 misreads a pattern that is not ASCII, so such a rule is selected with its package or a parent directory."""
    package = rule.split(b":", 1)[0]
    if not package.isascii():
        return b"/".join([*itertools.takewhile(bytes.isascii, package.split(b"/")), b"..."])
    return rule if rule.isascii() else package + b":all"


def select_patterns(arguments: list[str]) -> list[bytes]:
    query = subprocess.run(["bazel", "query", *arguments, *QUERY_OPTIONS.split(), AUTOMATIC_RULES], stdout=subprocess.PIPE, check=False)
    if query.returncode:
        sys.exit(query.returncode)
    rules = set(query.stdout.splitlines())
    requested = set(Path(os.environ["MERGEQ_TARGETS_FILE"]).read_bytes().splitlines())
    for name in sorted(requested - rules - {b"*"}):
        print(f"Skipping {name.decode(errors='replace')}, which is manual or no rule of this tree.", file=sys.stderr)
    # The target command does not see the packages of a submodule, so any change can affect them.
    prefixes = tuple(b"//" + bytes(path) + separator for path in list_submodules() for separator in (b":", b"/"))
    return [convert_to_pattern(rule) for rule in sorted(rules) if b"*" in requested or rule in requested or rule.startswith(prefixes)]


def list_error_locations(line: str) -> list[str]:
    return [] if "warning" in line.lower() else list_file_locations(line)


def build_targets(arguments: list[str], directory: Path) -> int:
    if not (patterns := select_patterns(arguments)):
        return 0
    (directory / "patterns").write_bytes(b"\n".join(patterns) + b"\n")
    command = ["bazel", "test", *arguments, *TEST_OPTIONS.split(), f"--target_pattern_file={directory / 'patterns'}"]
    # In a check of the mainline, a cached pass would hide a test that its environment has broken.
    if os.environ.get("MERGEQ_CHANGE_ID") == "":
        command.append("--nocache_test_results")
    results = BazelResults(directory / "events")
    command.append(f"--build_event_json_file={directory / 'events'}")
    status, locations = run_tool(command, ".", list_error_locations, results.read_events)
    if status in (0, BUILD_FAILED_STATUS, TESTS_FAILED_STATUS, NO_TESTS_STATUS):
        results.report_passes()
    if status == NO_TESTS_STATUS or (status == TESTS_FAILED_STATUS and results.is_excused()):
        return 0
    report_error_locations(locations if status else [])
    return status


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        sys.exit(build_targets(sys.argv[1:], Path(temporary_directory)))
