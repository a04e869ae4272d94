"""Passes each target's result and JUnit XML reports to mergeq, and finds the failures that are quarantined."""

from __future__ import annotations

import contextlib
import functools
import hashlib
import itertools
import os
import re
import shutil
import sys
import traceback
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

from configured_command import is_whole_command

FAILURE_ELEMENTS = {"failure", "error", "rerunFailure", "rerunError"}
OTHER_OUTCOME_ELEMENTS = {"flakyFailure", "flakyError", "skipped"}
NAME_CONTROL_CHARACTER = re.compile("[\x00-\x1f\x7f-\x9f\u2028\u2029]")
# Java does not strip the spaces that forbid a line break.
NAME_WHITESPACE = " \u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2008\u2009\u200a\u205f\u3000"
FORBIDDEN_XML_BYTE = re.compile(rb"[\x00-\x08\x0b\x0c\x0e-\x1f]|&#(x0*1?[0-9a-fA-F]|0*([12]?[0-9]|3[01]));")
MAX_NAME_LENGTH = 500
HASH_LENGTH = 16
# In the report directory, this file says that the build command has no further step, which a failure could have omitted.
COMPLETE_MARKER = "complete"
report_numbers = itertools.count(1)


class TestCase(NamedTuple):
    """`outcome` is "passed", "failed" or "skipped"."""

    class_name: str
    case_name: str
    outcome: str

    @property
    def name(self) -> str:
        """The name that docs/reference/formats.md defines."""
        return join_names(self.class_name, "#", self.case_name)


@contextlib.contextmanager
def log_result_errors(subject: str) -> Iterator[None]:
    """Ends the block at an error, because results that cannot be read must not replace the tool's exit status."""
    try:
        yield
    except Exception:  # noqa: BLE001
        print(f"Cannot read {subject}, so no test is reported and no quarantine applies:\n{traceback.format_exc()}", file=sys.stderr, flush=True)


def normalize_name(text: str) -> str:
    name = NAME_CONTROL_CHARACTER.sub(" ", text).strip(NAME_WHITESPACE)
    # mergeq counts UTF-16 code units.
    encoded_name = name.encode("utf-16-le")
    if len(encoded_name) <= 2 * MAX_NAME_LENGTH:
        return name
    prefix = encoded_name[: 2 * (MAX_NAME_LENGTH - HASH_LENGTH - len("..."))].decode("utf-16-le", errors="ignore")
    return f"{prefix}...{hashlib.sha256(name.encode()).hexdigest()[:HASH_LENGTH]}"


def join_names(parent_name: str, separator: str, raw_name: str) -> str:
    name = normalize_name(raw_name)
    if name in ("", parent_name):
        return parent_name
    return normalize_name(parent_name + separator + name) if parent_name else name


def find_cases(container: ElementTree.Element, parent_path: str = "") -> Iterator[TestCase]:
    suite_path = join_names(parent_path, "/", container.get("name", "")) if container.tag == "testsuite" else parent_path
    for element in container:
        if element.tag == "testcase":
            tags = {child.tag for child in element}
            if element.get("result") in ("interrupted", "cancelled"):
                raise ValueError("the test runner was interrupted")
            if tags & FAILURE_ELEMENTS or (not tags & OTHER_OUTCOME_ELEMENTS and element.get("status") in ("fail", "failed")):
                outcome = "failed"
            else:
                is_skipped = "skipped" in tags or element.get("status") == "notrun" or element.get("result") in ("filtered", "suppressed", "skipped")
                outcome = "skipped" if is_skipped else "passed"
            yield TestCase(normalize_name(element.get("classname", "")) or suite_path, element.get("name", ""), outcome)
        elif element.tag in FAILURE_ELEMENTS:
            yield TestCase(suite_path, "", "failed")
        else:
            yield from find_cases(element, suite_path)


def list_cases(report: Path) -> list[TestCase]:
    # Test runners copy control characters into their reports, although XML forbids them.
    return list(find_cases(ElementTree.fromstring(FORBIDDEN_XML_BYTE.sub(b" ", report.read_bytes()))))


def collect_cases(reports: Iterable[Path], outcome: str) -> set[TestCase]:
    """Returns no test if one of `reports` is invalid."""
    with log_result_errors("a test report"):
        return {case for report in reports for case in list_cases(report) if case.outcome == outcome}
    return set()


def list_failed_tests(report: Path) -> set[str]:
    return {case.name for case in list_cases(report) if case.outcome == "failed"}


def collect_failed_tests(reports: Iterable[Path]) -> set[str]:
    return {case.name for case in collect_cases(reports, "failed")}


def read_lines(variable: str) -> list[str]:
    return Path(os.environ.get(variable) or os.devnull).read_text(encoding="utf-8-sig").split("\n")


@functools.cache
def read_quarantines() -> dict[str, set[str]]:
    """Returns the targets of each quarantined test. A test without any is quarantined in all targets."""
    targets_by_test: dict[str, set[str]] = {name: set() for name in map(normalize_name, read_lines("MERGEQ_QUARANTINED_TESTS_FILE")) if name}
    for target, _, test in (line.partition("\t") for line in read_lines("MERGEQ_QUARANTINED_TARGETS_FILE")):
        targets_by_test.get(normalize_name(test), set()).add(target)
    return targets_by_test


def has_only_quarantined_failures(target: str, reports: Iterable[Path]) -> bool:
    """Returns whether `reports` have failed tests, and all of those are quarantined in `target`."""
    names = collect_failed_tests(reports) if read_quarantines() else set()
    if not names or not names <= read_quarantines().keys():
        return False
    if other_names := sorted(name for name in names if target not in (read_quarantines()[name] or {target})):
        print(f"These tests of {target} are quarantined only in other targets: {', '.join(other_names)}", flush=True)
        return False
    print(f"These failed tests of {target} are quarantined: {', '.join(sorted(names))}", flush=True)
    return True


def find_report_directory() -> Path | None:
    """Workers of release 0.5 provide none."""
    directory = os.environ.get("MERGEQ_TEST_REPORTS_DIRECTORY")
    return Path(directory) if directory else None


def needs_reports() -> bool:
    return bool(find_report_directory() or read_quarantines())


def report_target(name: str, reports: Iterable[Path] = (), *, has_passed: bool) -> None:
    """Reports the result of a target. The copies of `reports` are directly in the directory, so that a failure is read at once."""
    if not has_passed:
        with open(os.environ.get("MERGEQ_FAILED_TARGETS_FILE", os.devnull), "a", encoding="utf-8") as file:
            print(name, file=file)
    if directory := find_report_directory():
        if is_whole_command():
            (directory / COMPLETE_MARKER).touch()
        copies = []
        with log_result_errors(f"the reports of {name}"):
            for report in filter(Path.is_file, reports):
                copies.append(shutil.copyfile(report, directory / f"{os.getpid()}-{next(report_numbers)}.xml").name)
        with open(directory / "targets.tsv", "a", encoding="utf-8") as file:
            file.write("\t".join(["passed" if has_passed else "failed", name, *copies]) + "\n")
