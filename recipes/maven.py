#!/usr/bin/env python3
"""Prints a Maven reactor as a mergeq target graph, or builds the affected modules. A target's name is its module's directory."""

import functools
import os
import re
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

from recipe import Target, list_file_locations, list_own_paths, report_failed_target, run_recipe, run_tool

FAILED_PROJECT = re.compile(r"\[ERROR\] Failed to execute goal .*?on project ([^\s:]+):")
QUALIFIED_CLASS = re.compile(r"(?<![\w./])(?!javax?\.)((?:[a-z]\w*\.)+[A-Z]\w*)")
MISSING_CLASS = re.compile(r"symbol: +class (\w+)")
TEST_FRAME = re.compile(r"(?<![\w./])([A-Z]\w*)[.$][\w$]+:(\d+)")
PROPERTY = re.compile(r"\$\{[^}]*\}")


@dataclass(frozen=True)
class Module:
    artifact_id: str
    referenced_ids: set[str]


def list_referenced_ids(project: ElementTree.Element) -> set[str]:
    """Returns the artifact ids of the parent, dependencies, imports, plugins, extensions and plugin settings."""
    managed_ids = {
        dependency.find("{*}artifactId")
        for dependency in project.iterfind(".//{*}dependencyManagement/{*}dependencies/{*}dependency")
        if dependency.findtext("{*}scope", "").strip() != "import"
    }
    ignored_ids = managed_ids | set(project.iterfind(".//{*}exclusion/{*}artifactId"))
    return {(element.text or "").strip() for element in project.iterfind("*//{*}artifactId") if element not in ignored_ids}


@functools.cache
def read_modules() -> dict[str, Module]:
    """Returns the modules of all profiles by directory. It runs no plugin and needs no network."""
    modules: dict[str, Module] = {}
    pom_files = [Path("pom.xml")]
    while pom_files:
        pom_file = pom_files.pop()
        if str(pom_file.parent) not in modules:
            project = ElementTree.parse(pom_file).getroot()
            modules[str(pom_file.parent)] = Module(project.findtext("{*}artifactId", "").strip(), list_referenced_ids(project))
            for scope in [project, *project.iterfind("{*}profiles/{*}profile")]:
                for element in [*scope.iterfind("{*}modules/{*}module"), *scope.iterfind("{*}subprojects/{*}subproject")]:
                    path = Path(os.path.normpath(pom_file.parent / (element.text or "").strip()))
                    pom_files.append(path if path.is_file() else path / "pom.xml")
    return modules


@functools.cache
def find_modules(artifact_id: str) -> set[str]:
    """A property in `artifact_id` matches any text, because a missing dependency could break the mainline."""
    pattern = re.compile(".*".join(map(re.escape, PROPERTY.split(artifact_id))))
    return {name for name, module in read_modules().items() if pattern.fullmatch(module.artifact_id)}


def read_targets() -> list[Target]:
    directories = set(map(Path, read_modules()))
    return [
        Target(
            name,
            list_own_paths(Path(name), directories),
            sorted({other for artifact_id in module.referenced_ids for other in find_modules(artifact_id)} - {name}),
        )
        for name, module in sorted(read_modules().items())
    ]


def list_error_locations(line: str) -> list[str]:
    """Returns the source lines that an error of javac or Surefire names, and the files of the classes that it mentions."""
    classes = QUALIFIED_CLASS.findall(line) + MISSING_CLASS.findall(line)
    test_frames = [f"{name}.java:{number}" for name, number in TEST_FRAME.findall(line)]
    return list_file_locations(line) + test_frames + [name.replace(".", "/") + ".java" for name in classes]


def build_targets(names: list[str], arguments: list[str]) -> int:
    maven = "./mvnw" if os.access("mvnw", os.X_OK) else "mvn"
    selection = ["--projects", ",".join(names), "--also-make"] if len(names) < len(read_modules()) else []
    command = [maven, "--batch-mode", *selection, *arguments, "verify"]
    has_inactive_module = False

    def scan_line(line: str) -> list[str]:
        nonlocal has_inactive_module
        has_inactive_module |= "Could not find the selected project in the reactor" in line
        if failure := FAILED_PROJECT.search(line):
            for name in find_modules(failure[1]):
                report_failed_target(name)
        return list_error_locations(line) if "[ERROR]" in line else []

    status = run_tool(command, ".", scan_line)
    # Maven refuses the name of a module that belongs to an inactive profile. The whole reactor is built instead.
    return build_targets(list(read_modules()), arguments) if has_inactive_module and selection else status


if __name__ == "__main__":
    run_recipe(read_targets, build_targets)
