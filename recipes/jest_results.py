"""Makes the test script of an npm workspace report its results if it ends with Jest, which needs no reporter for that."""

from __future__ import annotations

import json
import os
import re
import shlex
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

# npm appends options to the end of a script. Jest's results then prove that every command before it has passed.
ENDS_WITH_JEST = re.compile(r"((?:[^&|;#\n]+&&)*)\s*(?:cross-env\s+)?(?:\w+=\S*\s+)*(?:npx\s+)?jest(\s[^&|;<>#\n]*)?")
CONFLICTING_OPTION = re.compile(r"\s--(\s|$|test-?[rR]esults-?[pP]rocessor|bail)|\s-b\b")
COLOR_OR_CONTROL_CHARACTER = re.compile("\x1b\\[[\\d;]*m|[\x00-\x08\x0b\x0c\x0e-\x1f\ud800-\udfff\ufffe\uffff]")
PROCESSOR_FILE = Path(__file__).resolve().with_name("jest_results_processor.cjs")
COVERAGE_REPORTER_FILE = PROCESSOR_FILE.with_name("jest_coverage_reporter.cjs")
RESULTS_FILE_NAME = "jest-results.json"


class JestTest(NamedTuple):
    """An element of the file that PROCESSOR_FILE writes. An empty `title` stands for the whole `file`."""

    file: str
    title: str
    status: str
    message: str
    duration_ms: float
    invocation_count: int = 1


def list_options(script: str) -> list[str]:
    """Returns the options that make `script` run all tests and write its results, or none if it does not end with Jest."""
    match = ENDS_WITH_JEST.fullmatch(script.strip())
    if not match or CONFLICTING_OPTION.search(match[2] or ""):
        return []
    try:
        shlex.split(match[1])
    except ValueError:
        # Jest is inside a quoted argument, so another program would get the options.
        return []
    return ["--bail=0", f"--testResultsProcessor={PROCESSOR_FILE}"]


def read_tests(directory: Path) -> list[JestTest]:
    return [JestTest(**fields) for fields in json.loads((directory / RESULTS_FILE_NAME).read_bytes())["tests"]]


def has_coverage_threshold(directory: Path) -> bool:
    return json.loads((directory / RESULTS_FILE_NAME).read_bytes())["has_threshold"]


def write_report(tests: list[JestTest], directory: Path) -> Path:
    """Writes `tests` as JUnit XML into `directory`, and returns the file."""
    suite = ElementTree.Element("testsuite")
    for test in tests:
        # The path from the repository's root makes a name unique among all workspaces.
        attributes = {"classname": os.path.relpath(test.file), "name": COLOR_OR_CONTROL_CHARACTER.sub(" ", test.title)}
        case = ElementTree.SubElement(suite, "testcase", attributes, time=f"{test.duration_ms / 1000:.3f}")
        if test.status == "failed":
            ElementTree.SubElement(case, "failure").text = COLOR_OR_CONTROL_CHARACTER.sub("", test.message)
        elif test.status != "passed":
            ElementTree.SubElement(case, "skipped")
        elif test.invocation_count > 1:
            ElementTree.SubElement(case, "flakyFailure")
    report = directory / "jest-results.xml"
    report.write_bytes(ElementTree.tostring(suite, encoding="utf-8"))
    return report


def format_exclusion(tests: list[JestTest]) -> str:
    """Returns the option that skips the failed ones of `tests`. Jest applies it to every file, and ignores case."""
    titles = sorted({test.title for test in tests if test.status == "failed"})
    patterns = (re.sub(r"[^A-Za-z0-9 ]", lambda match: escape_character(match[0]), title) for title in titles)
    return f"--testNamePattern=^(?!(?:{'|'.join(patterns)})$)"


def escape_character(character: str) -> str:
    """Returns the escapes of its UTF-16 code units in a regular expression of JavaScript."""
    return "".join(f"\\u{unit}" for unit in character.encode("utf-16-be", "surrogatepass").hex(" ", 2).split())


def passes_without_failed_tests(tests: list[JestTest], rerun_jest: Callable[[list[str]], list[JestTest] | None], *, has_threshold: bool) -> bool:
    """Proves that the failed ones of `tests` are the only cause of a failure. `rerun_jest` returns None unless its status is 0."""

    def select_tests(candidates: list[JestTest], status: str) -> set[tuple[str, str]]:
        return {(test.file, test.title) for test in candidates if test.status == status}

    print("Running the test script again without those tests.", flush=True)
    # The skipped tests may cover code that no other does, so a further run with all tests decides on the coverage.
    rerun_tests = rerun_jest([format_exclusion(tests), *(["--coverageThreshold={}"] if has_threshold else [])])
    skipped_tests = select_tests(rerun_tests or [], "pending") & select_tests(tests, "passed") - select_tests(tests, "failed")
    # The pattern has also skipped the tests of other files that have an equal title.
    for file in sorted({file for file, _ in skipped_tests}):
        if rerun_tests is not None:
            exclusion = format_exclusion([test for test in tests if test.file == file])
            rerun_tests = rerun_jest([exclusion, "--coverage=false", "--runTestsByPath", file])
            skipped_tests -= select_tests(rerun_tests or [], "passed")
    if rerun_tests is None or skipped_tests:
        print("The quarantine does not apply, because the other tests did not pass in a run without the quarantined ones.", flush=True)
        return False
    if has_threshold and rerun_jest([f"--reporters={COVERAGE_REPORTER_FILE}"]) is None:
        print("The quarantine does not apply, because a run with all tests did not meet the coverage thresholds.", flush=True)
        return False
    return True
