"""Follows a Maven build through the core extension MavenResultListener.java, and reports each module's result."""

from __future__ import annotations

import os
import re
import subprocess
from collections import defaultdict
from pathlib import Path

from junit_reports import has_only_quarantined_failures, needs_reports, report_target
from recipe import LineFollower

EXTENSION_PROPERTY = "maven.ext.class.path"
EXTENSION_CLASSES = ("mergeq.MavenResultListener", "mergeq.MavenResultListener$TestRunner")
MAVEN_AND_JAVA_HOME = re.compile(r"^Maven home: (.+?)$.*?(?:runtime|^Java home): (.+?)$", re.MULTILINE | re.DOTALL)
JAVAC_OPTIONS = "-J-XX:TieredStopAtLevel=1 -source 8 -target 8 -Xlint:-options -proc:none"
# Failsafe runs the tests in one goal, and fails in this one.
FAILSAFE_VERIFY_GOAL = "verify"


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


class MavenResults:
    """The results of one run of Maven, by the modules' directories."""

    def __init__(self, directory: Path, aggregators: set[str]) -> None:
        """`directory` is empty. The run lacks some modules of `aggregators`."""
        self.directory = directory
        self.aggregators = aggregators
        # These may fail only because the run is partial, so their failure is not reported.
        self.incomplete_names = set(aggregators)
        self.events = LineFollower(directory / "events")
        self.failed_names: set[str] = set()
        self.skipped_names: set[str] = set()
        self.built_names: set[str] = set()
        self.reports: dict[str, list[Path]] = defaultdict(list)
        self.surefire_reports: dict[str, list[Path]] = defaultdict(list)
        self.failsafe_reports: dict[str, list[Path]] = defaultdict(list)

    def prepare_extension(self, maven_command: list[str], arguments: list[str], untested_names: set[str]) -> list[str]:
        """Returns the options that load the extension, which skips the tests of `untested_names`."""
        if not needs_reports():
            return []
        try:
            compile_extension(maven_command, arguments, self.directory / "classes")
        except (OSError, ValueError) as error:
            print(f"This build reports no tests and ignores the quarantine, because {error}.", flush=True)
            return []
        (self.directory / "events").touch()
        (self.directory / "untested").write_text("".join(f"{os.path.abspath(name)}\n" for name in untested_names), encoding="utf-8")
        os.environ["MERGEQ_MAVEN_DIRECTORY"] = str(self.directory)
        return [f"-D{EXTENSION_PROPERTY}={self.directory / 'classes'}"]

    def read_events(self) -> None:
        for line in self.events.read_lines():
            event_type, directory, *fields = line.split("\t")
            name = os.path.relpath(directory)
            if event_type == "reports":
                self.add_reports(name, fields[0], list(map(Path, fields[1:])))
            elif event_type == "failed-tests":
                reports = self.failsafe_reports if fields[0] == FAILSAFE_VERIFY_GOAL else self.surefire_reports
                if not has_only_quarantined_failures(reports[name]):
                    self.add_failure(name, is_new_cause=True)
            elif event_type == "untested":
                self.incomplete_names.add(name)
            elif event_type == "failure":
                self.add_failure(name)
            else:
                (self.built_names if event_type == "success" else self.skipped_names).add(name)

    def add_reports(self, name: str, goal: str, reports: list[Path]) -> None:
        self.reports[name] += reports
        if goal == "test":
            self.surefire_reports[name] = reports
        else:
            self.failsafe_reports[name] += reports

    def add_failure(self, name: str, *, is_new_cause: bool = False) -> None:
        """Maven names one failure of a module several times."""
        if name not in self.incomplete_names and (is_new_cause or name not in self.failed_names):
            report_target(name, self.reports.pop(name, []), has_passed=False)
        self.failed_names.add(name)

    def report_passes(self, tested_names: set[str]) -> None:
        passed_names = self.built_names - self.failed_names - self.skipped_names
        # An aggregator's plugin can check the modules below it.
        if self.aggregators <= passed_names:
            for name in sorted(passed_names & tested_names):
                report_target(name, self.reports[name], has_passed=True)
