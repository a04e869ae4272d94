"""Follows a Maven build through the core extension MavenResultListener.java, and reports each module's result."""

from __future__ import annotations

import glob
import os
import re
import subprocess
from collections import defaultdict
from pathlib import Path

from junit_reports import (
    collect_failed_tests,
    has_only_quarantined_failures,
    needs_reports,
    read_quarantines,
    report_target,
)
from recipe import COLOR_CODE, LineFollower

EXTENSION_PROPERTY = "maven.ext.class.path"
EXTENSION_CLASSES = ("mergeq.MavenResultListener", "mergeq.MavenResultListener$TestRunner")
MAVEN_AND_JAVA_HOME = re.compile(r"^Maven home: (.+?)$.*?(?:runtime|^Java home): (.+?)$", re.MULTILINE | re.DOTALL)
JAVAC_OPTIONS = "-J-XX:TieredStopAtLevel=1 -source 8 -target 8 -Xlint:-options -proc:none"
# Failsafe runs the tests in one goal, and fails in this one.
FAILSAFE_VERIFY_GOAL = "verify"
# The last line of each execution of Surefire or Failsafe. The line of a single class goes on with its time.
TEST_TOTALS = re.compile(r"Tests run: \d+, Failures: (\d+), Errors: (\d+), Skipped: \d+(?:, Flakes: \d+)?\s*$")
CACHE_VERSIONS_WITHOUT_SKIP_SAVE = ("1.0.", "1.1.")


def compile_extension(maven_command: list[str], arguments: list[str], class_directory: Path) -> None:
    """Raises ValueError or OSError if this Maven cannot use the extension."""
    settings = [path.read_text(errors="replace") for path in Path(".mvn").glob("*.config")]
    if any(EXTENSION_PROPERTY in text for text in [*arguments, *settings, os.getenv("MAVEN_OPTS", ""), os.getenv("MAVEN_ARGS", "")]):
        raise ValueError(f"the project sets {EXTENSION_PROPERTY}; list its extensions in .mvn/extensions.xml instead")
    version = subprocess.run([*maven_command, "--version"], stdout=subprocess.PIPE, encoding="utf-8", errors="replace", check=False)
    if not (homes := MAVEN_AND_JAVA_HOME.search(version.stdout)):
        raise ValueError("`mvn --version` names no Maven home")
    java_home = Path(homes[2])
    javac = (java_home.parent if java_home.name == "jre" else java_home) / "bin/javac"
    index_file = class_directory / "META-INF/sisu/javax.inject.Named"
    index_file.parent.mkdir(parents=True)
    index_file.write_text("\n".join(EXTENSION_CLASSES))
    options = [*JAVAC_OPTIONS.split(), "-cp", f"{homes[1]}/lib/*:{homes[1]}/boot/*", "-d", class_directory]
    if subprocess.call([javac, *options, Path(__file__).with_name("MavenResultListener.java")]):
        raise ValueError("MavenResultListener.java does not compile")


def has_ambiguous_quarantine(reports: list[Path], module_names: set[str]) -> bool:
    """Returns whether a failed test is quarantined without a target, although several of `module_names` have its class."""
    for test in sorted(name for name in collect_failed_tests(reports) if not read_quarantines()[name]):
        path = glob.escape(re.split(r"[#$]", test)[0].replace(".", "/"))
        owners = sorted(name for name in module_names if glob.glob(f"{glob.escape(name)}/src/*/*/{path}.*"))
        if len(owners) > 1:
            print(f"The quarantine of {test} does not apply, because {', '.join(owners)} each have that class. Repeat it with --target.", flush=True)
            return True
    return False


class MavenResults:
    """The results of one run of Maven, by the modules' directories."""

    def __init__(self, directory: Path, module_names: set[str], aggregators: set[str]) -> None:
        """`directory` is empty. The run lacks some modules of `aggregators`."""
        self.directory = directory
        self.module_names = module_names
        self.aggregators = aggregators
        # These may fail only because the run is partial, so their failure is not reported.
        self.incomplete_names = set(aggregators)
        self.events = LineFollower(directory / "events")
        self.failed_names: set[str] = set()
        self.skipped_names: set[str] = set()
        self.untested_names: set[str] = set()
        self.has_extension = False
        self.built_names: set[str] = set()
        self.reports: dict[str, list[Path]] = defaultdict(list)
        self.surefire_reports: dict[str, list[Path]] = defaultdict(list)
        self.failsafe_reports: dict[str, list[Path]] = defaultdict(list)
        self.reports_by_execution: list[list[Path]] = []
        self.excused_names: set[str] = set()
        self.printed_failure_count = 0

    def prepare_extension(self, maven_command: list[str], arguments: list[str], untested_names: set[str], cache_version: str) -> list[str]:
        """Returns the options that load the extension, which skips the tests of `untested_names`. `cache_version` is that of the build cache."""
        if not needs_reports():
            return []
        try:
            if cache_version.startswith(CACHE_VERSIONS_WITHOUT_SKIP_SAVE):
                raise ValueError(f"maven-build-cache-extension {cache_version} would cache a module whose tests have failed; use 1.2.0 or later")
            compile_extension(maven_command, arguments, self.directory / "classes")
        except (OSError, ValueError) as error:
            print(f"This build reports no tests and ignores the quarantine, because {error}.", flush=True)
            return []
        (self.directory / "events").touch()
        (self.directory / "untested").write_text("".join(f"{os.path.abspath(name)}\n" for name in untested_names), encoding="utf-8")
        self.has_extension = True
        os.environ["MERGEQ_MAVEN_DIRECTORY"] = str(self.directory)
        return [f"-D{EXTENSION_PROPERTY}={self.directory / 'classes'}"]

    def scan_line(self, line: str) -> None:
        if totals := TEST_TOTALS.search(COLOR_CODE.sub("", line)):
            self.printed_failure_count += int(totals[1]) + int(totals[2])

    def read_events(self) -> None:
        for line in self.events.read_lines():
            event_type, directory, *fields = line.split("\t")
            name = os.path.relpath(directory)
            if event_type == "reports":
                self.add_reports(name, fields[0], list(map(Path, fields[1:])))
            elif event_type == "failed-tests":
                reports = self.failsafe_reports if fields[0] == FAILSAFE_VERIFY_GOAL else self.surefire_reports
                if has_only_quarantined_failures(name, reports[name]) and not has_ambiguous_quarantine(reports[name], self.module_names):
                    self.excused_names.add(name)
                else:
                    self.add_failure(name, is_new_cause=True)
            elif event_type == "untested":
                self.untested_names.add(name)
                self.incomplete_names.add(name)
            elif event_type == "failure":
                self.add_failure(name)
            else:
                (self.built_names if event_type == "success" else self.skipped_names).add(name)

    def add_reports(self, name: str, goal: str, reports: list[Path]) -> None:
        self.reports[name] += reports
        self.reports_by_execution.append(reports)
        if goal == "test":
            self.surefire_reports[name] = reports
        else:
            self.failsafe_reports[name] += reports

    def add_failure(self, name: str, *, is_new_cause: bool = False) -> None:
        """Maven names one failure of a module several times."""
        if name not in self.incomplete_names and (is_new_cause or name not in self.failed_names):
            report_target(name, self.reports.pop(name, []), has_passed=False)
        self.failed_names.add(name)

    def check_excused_modules(self) -> None:
        """Surefire can overwrite the report of a failed class. Its totals name no module, so a missing failure fails each excused one."""
        if self.excused_names:
            reported_count = sum(len(collect_failed_tests(reports)) for reports in self.reports_by_execution)
            if reported_count < self.printed_failure_count:
                print(f"The quarantine does not apply, because {self.printed_failure_count} tests failed, but the reports name {reported_count}.")
                for name in sorted(self.excused_names):
                    self.add_failure(name)

    def list_unaccounted_modules(self, names: set[str]) -> set[str]:
        """Returns those of `names` for which the extension has seen neither a failure nor a build with all tests."""
        return names - self.failed_names - (self.built_names - self.untested_names) if self.has_extension else set()

    def report_passes(self, tested_names: set[str]) -> None:
        passed_names = self.built_names - self.failed_names - self.skipped_names
        # An aggregator's plugin can check the modules below it.
        if self.aggregators <= passed_names:
            for name in sorted(passed_names & tested_names - self.untested_names):
                report_target(name, self.reports[name], has_passed=True)
