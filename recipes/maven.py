#!/usr/bin/env python3
"""Prints a Maven reactor as a mergeq target graph, or builds the affected modules. A target's name is its module's directory."""

import functools
import os
import re
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

from recipe import Target, list_own_paths, report_failed_target, run_recipe

FAILED_PROJECT = re.compile(r"\[ERROR\] Failed to execute goal .*?on project ([^\s:]+):")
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


def build_targets(names: list[str], arguments: list[str]) -> int:
    maven = "./mvnw" if os.access("mvnw", os.X_OK) else "mvn"
    selection = ["--projects", ",".join(names), "--also-make"] if len(names) < len(read_modules()) else []
    command = [maven, "--batch-mode", *selection, *arguments, "verify"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, encoding="utf-8", errors="replace") as process:
        has_inactive_module = False
        for line in process.stdout or []:
            sys.stdout.write(line)
            sys.stdout.flush()
            has_inactive_module |= "Could not find the selected project in the reactor" in line
            if failure := FAILED_PROJECT.search(line):
                for name in find_modules(failure[1]):
                    report_failed_target(name)
    # Maven refuses the name of a module that belongs to an inactive profile. The whole reactor is built instead.
    return build_targets(list(read_modules()), arguments) if has_inactive_module and selection else process.returncode


if __name__ == "__main__":
    run_recipe(read_targets, build_targets)
