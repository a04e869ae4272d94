"""Passes each target's result and JUnit XML reports to mergeq, and finds the failures that are quarantined."""

from __future__ import annotations

import functools
import hashlib
import itertools
import os
import re
import shutil
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from xml.etree import ElementTree

FAILURE_ELEMENTS = {"failure", "error", "rerunFailure", "rerunError"}
OTHER_OUTCOME_ELEMENTS = {"flakyFailure", "flakyError", "skipped"}
NAME_CONTROL_CHARACTER = re.compile("[\x00-\x1f\x7f-\x9f\u2028\u2029]")
# Java does not strip the spaces that forbid a line break.
NAME_WHITESPACE = " \u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2008\u2009\u200a\u205f\u3000"
FORBIDDEN_XML_BYTE = re.compile(rb"[\x00-\x08\x0b\x0c\x0e-\x1f]|&#(x0*1?[0-9a-fA-F]|0*([12]?[0-9]|3[01]));")
MAX_NAME_LENGTH = 500
HASH_LENGTH = 16
report_numbers = itertools.count(1)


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


def find_failures(container: ElementTree.Element, parent_path: str = "") -> Iterator[str]:
    """Yields the names of the failed tests, as docs/reference/formats.md defines them."""
    suite_path = join_names(parent_path, "/", container.get("name", "")) if container.tag == "testsuite" else parent_path
    for element in container:
        if element.tag == "testcase":
            tags = {child.tag for child in element}
            if element.get("result") in ("interrupted", "cancelled"):
                raise ValueError("the test runner was interrupted")
            if tags & FAILURE_ELEMENTS or (not tags & OTHER_OUTCOME_ELEMENTS and element.get("status") in ("fail", "failed")):
                yield join_names(normalize_name(element.get("classname", "")) or suite_path, "#", element.get("name", ""))
        elif element.tag in FAILURE_ELEMENTS:
            yield suite_path
        else:
            yield from find_failures(element, suite_path)


def list_failed_tests(report: Path) -> set[str]:
    # Test runners copy control characters into their reports, although XML forbids them.
    return set(find_failures(ElementTree.fromstring(FORBIDDEN_XML_BYTE.sub(b" ", report.read_bytes()))))


@functools.cache
def read_quarantined_tests() -> frozenset[str]:
    text = Path(os.environ.get("MERGEQ_QUARANTINED_TESTS_FILE") or os.devnull).read_text(encoding="utf-8-sig")
    return frozenset(map(normalize_name, text.split("\n"))) - {""}


def collect_failed_tests(reports: Iterable[Path]) -> set[str]:
    """Returns no name if one of `reports` is invalid."""
    try:
        return set().union(*map(list_failed_tests, reports))
    except (OSError, ValueError, RecursionError, ElementTree.ParseError) as error:
        print(f"The quarantine does not apply, because a test report is invalid: {error}", file=sys.stderr)
        return set()


def has_only_quarantined_failures(reports: Iterable[Path]) -> bool:
    """Returns whether `reports` explain a failure of their test runner: they have failed tests, and all of those are quarantined."""
    names = collect_failed_tests(reports) if read_quarantined_tests() else set()
    if not names or not names <= read_quarantined_tests():
        return False
    print(f"Ignoring the failures of quarantined tests: {', '.join(sorted(names))}", flush=True)
    return True


def find_report_directory() -> Path | None:
    """Workers of release 0.5 provide none."""
    directory = os.environ.get("MERGEQ_TEST_REPORTS_DIRECTORY")
    return Path(directory) if directory else None


def needs_reports() -> bool:
    return bool(find_report_directory() or read_quarantined_tests())


def report_target(name: str, reports: Iterable[Path] = (), *, has_passed: bool) -> None:
    """Reports the result of a target. The copies of `reports` are directly in the directory, so that a failure is read at once."""
    if not has_passed:
        with open(os.environ.get("MERGEQ_FAILED_TARGETS_FILE", os.devnull), "a", encoding="utf-8") as file:
            print(name, file=file)
    if directory := find_report_directory():
        copies = {f"{os.getpid()}-{next(report_numbers)}.xml": report for report in reports if report.is_file()}
        for file_name, report in copies.items():
            shutil.copyfile(report, directory / file_name)
        with open(directory / "targets.tsv", "a", encoding="utf-8") as file:
            file.write("\t".join(["passed" if has_passed else "failed", name, *copies]) + "\n")
