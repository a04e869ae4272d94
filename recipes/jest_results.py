"""Makes the test script of an npm workspace report its results if it ends with Jest, which needs no reporter for that."""

from __future__ import annotations

import json
import os
import re
import subprocess
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

from junit_reports import read_quarantined_tests

# npm appends options to the end of a script. Jest's results then prove that every command before it has passed.
ENDS_WITH_JEST = re.compile(r"(?:[^&|;#\n]+&&)*\s*(?:cross-env\s+)?(?:\w+=\S*\s+)*(?:npx\s+)?jest(?:\s[^&|;<>#\n]*)?")
CONFLICTING_OPTION = re.compile(r"\s--(\s|$|json|output-?[fF]ile|bail)|\s-b\b")
# Jest's results lack these causes of a failure.
OTHER_FAILURE = re.compile(r"Jest: .*[cC]overage|Jest: Uncovered count|Jest: Got error running global|An error occurred in a reporter")
# These match the configuration that --debug prints.
GLOBAL_SETTING = re.compile(r' {4}"(\w+)": ')
REPORTER_FILE = re.compile(r' {8}("/.+"),')
# A reporter fails a run through this method. The script also fails if it cannot load the reporter.
REPORTER_CHECK = """import(require("url").pathToFileURL(process.argv[1]))
  .then(module => process.exit(+("getLastError" in (module.default.default ?? module.default).prototype)))"""
COLOR_OR_CONTROL_CHARACTER = re.compile("\x1b\\[[\\d;]*m|[\x00-\x08\x0b\x0c\x0e-\x1f\ud800-\udfff\ufffe\uffff]")
FAILED_STATUS = 1
FILE_ERROR = "Test suite failed to run"


def list_options(script: str, results_file: Path) -> list[str]:
    """Returns the options that make `script` run all tests and write `results_file`, or none if it does not end with Jest."""
    if not ENDS_WITH_JEST.fullmatch(script.strip()) or CONFLICTING_OPTION.search(script.rpartition("&&")[2]):
        return []
    return ["--bail=0", *(["--debug"] if read_quarantined_tests() else []), "--json", f"--outputFile={results_file}"]


class JestOutput:
    """Finds the causes of a failure that only the output of a run shows."""

    def __init__(self) -> None:
        self.has_other_failure = False
        self.setting_name = ""
        self.reporter_files: list[str] = []

    def scan_line(self, line: str) -> None:
        self.has_other_failure |= bool(OTHER_FAILURE.search(line))
        if setting := GLOBAL_SETTING.match(line):
            self.setting_name = setting[1]
        elif self.setting_name == "reporters" and (reporter := REPORTER_FILE.fullmatch(line)):
            self.reporter_files.append(json.loads(reporter[1]))

    def may_have_other_failure(self) -> bool:
        """Jest does not show whether a custom reporter has failed the run."""
        for path in self.reporter_files:
            if subprocess.call(["node", "--eval", REPORTER_CHECK, path]):
                print(f"The quarantine does not apply, because the reporter {path} can fail a run.", flush=True)
                return True
        return self.has_other_failure


def add_case(suite: ElementTree.Element, file_name: str, name: str, status: str, messages: list[str], duration_ms: float = 0) -> None:
    attributes = {"classname": file_name, "name": COLOR_OR_CONTROL_CHARACTER.sub(" ", name), "time": f"{duration_ms / 1000:.3f}"}
    case = ElementTree.SubElement(suite, "testcase", attributes)
    if status == "failed":
        ElementTree.SubElement(case, "failure").text = COLOR_OR_CONTROL_CHARACTER.sub("", "\n".join(messages))
    elif status != "passed":
        ElementTree.SubElement(case, "skipped")


def convert_results(results_file: Path, report: Path) -> bool:
    """Writes Jest's results as JUnit XML. Returns whether the run was complete, and nothing but tests failed in it."""
    results: dict[str, Any] = json.loads(results_file.read_bytes())
    suite = ElementTree.Element("testsuite")
    for file in results["testResults"]:
        # The path from the repository's root makes a name unique among all workspaces.
        file_name = os.path.relpath(file["name"])
        for test in file["assertionResults"]:
            add_case(suite, file_name, test["fullName"], test["status"], test["failureMessages"] or [], test.get("duration") or 0)
        has_failed_test = any(test["status"] == "failed" for test in file["assertionResults"])
        if file["status"] == "failed" and (not has_failed_test or FILE_ERROR in file["message"]):
            add_case(suite, file_name, "", "failed", [file["message"]])
    ElementTree.ElementTree(suite).write(report, encoding="utf-8")
    snapshots = results["snapshot"]
    has_obsolete_snapshot = snapshots["failure"] and (snapshots["unchecked"] or snapshots["filesRemoved"])
    return not (results["wasInterrupted"] or results["numRuntimeErrorTestSuites"] or results.get("runExecError") or has_obsolete_snapshot)
