#!/usr/bin/env python3
"""Prints npm workspaces as a mergeq target graph, or builds and tests the affected ones. A target's name is its directory."""

from __future__ import annotations

import functools
import json
import os
import re
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import jest_results
from graph_inputs import Inputs, list_listed_directories, list_named_files
from junit_reports import (
    has_only_quarantined_failures,
    log_result_errors,
    needs_reports,
    read_quarantines,
    report_target,
)
from recipe import (
    COLOR_CODE,
    Target,
    ToolResult,
    find_owner,
    find_reachable,
    is_in_submodule,
    list_file_locations,
    list_own_paths,
    report_error_locations,
    run_recipe,
    run_tool,
    sort_by_dependencies,
)

ROOT = "."
# A cycle is built without its edge of least weight.
WEIGHTS_BY_FIELD = {"dependencies": 4, "optionalDependencies": 3, "peerDependencies": 2, "devDependencies": 1}
DELEGATION = r"npm (run(-script)? )?{}( --if-present)? (--workspaces|--?ws)( --if-present)?"
NPM_INIT_TEST_SCRIPT = 'echo "Error: no test specified" && exit 1'


@functools.cache
def read_lockfile() -> dict[str, dict[str, Any]]:
    """Returns the packages that npm resolved, by location."""
    files = [path for path in map(Path, ("npm-shrinkwrap.json", "package-lock.json")) if path.exists()]
    packages = json.loads(files[0].read_bytes()).get("packages", {}) if files else {}
    return {location or ROOT: package for location, package in packages.items()}


@functools.cache
def read_manifest(location: str) -> dict[str, Any]:
    """Only the lockfile describes an installed package or a submodule."""
    path = Path(location, "package.json")
    is_local = "node_modules" not in path.parts and path.is_file()
    return json.loads(path.read_bytes()) if is_local else read_lockfile().get(location, {})


@functools.cache
def list_workspaces() -> set[Path]:
    if not read_manifest(ROOT).get("workspaces"):
        return set()
    # npm expands the patterns of `workspaces` itself.
    output = subprocess.check_output(["npm", "exec", "--offline", "--workspaces", "--call", "pwd"], encoding="utf-8")
    locked_paths = {Path(location) for location in read_lockfile() if "node_modules" not in Path(location).parts}
    absent_paths = {path for path in locked_paths if is_in_submodule(path) and not (path / "package.json").exists()}
    return {Path(os.path.relpath(line)) for line in output.splitlines()} | absent_paths


@functools.cache
def index_workspaces() -> dict[str, str]:
    return {read_manifest(str(path)).get("name", path.name): str(path) for path in list_workspaces()}


def list_scripts(name: str) -> set[str]:
    """Returns which of `build` and `test` do work of their own. The root's may only repeat those of the workspaces."""
    scripts = read_manifest(name).get("scripts", {})
    return {
        script
        for script in {"build", "test"} & scripts.keys()
        if name != ROOT
        or scripts.keys() & {f"pre{script}", f"post{script}"}
        or not (scripts[script] == NPM_INIT_TEST_SCRIPT or re.fullmatch(DELEGATION.format(script), scripts[script]))
    }


def resolve_package(location: str, package: str, version: str) -> set[str]:
    """Returns the locations that a dependency of `location` may denote."""
    locations = {index_workspaces()[package]} if package in index_workspaces() else set()
    if version.startswith(("file:", "link:", "./", "../")):
        locations.add(os.path.normpath(Path(location, version.split(":", 1)[-1])))
    for directory in (Path(location), *Path(location).parents):
        if entry := read_lockfile().get(installed := str(directory / "node_modules" / package)):
            resolved = entry.get("resolved", "")
            is_local = entry.get("link") or resolved.startswith("file:")
            return locations | {installed} | ({os.path.normpath(resolved.removeprefix("file:"))} if is_local else set())
    return locations


@functools.cache
def list_requirements(location: str) -> dict[str, int]:
    """Returns the weight of each location that `location` depends on directly."""
    return {
        requirement: weight
        for field, weight in reversed(WEIGHTS_BY_FIELD.items())
        for package, version in read_manifest(location).get(field, {}).items()
        for requirement in resolve_package(location, package, version)
    }


@functools.cache
def find_workspaces(location: str) -> set[str]:
    """Returns the workspaces whose files `location` is, or uses through packages that are no workspaces."""
    reached = find_reachable([location], lambda other: [] if Path(other) in list_workspaces() else list_requirements(other))
    return {find_owner(Path(other), list_workspaces()) for other in reached if "node_modules" not in Path(other).parts} - {ROOT}


def list_shared_workspaces() -> set[str]:
    """npm installs the root's dependencies where every workspace finds them."""
    return {name for location in list_requirements(ROOT) for name in find_workspaces(location)}


@functools.cache
def read_dependencies() -> dict[str, dict[str, int]]:
    """Returns the weight of each dependency of each target."""
    names = sorted(map(str, list_workspaces()))
    shared = dict.fromkeys(list_shared_workspaces(), 0)
    graph = {}
    for name in names:
        weights = dict(shared)
        for location, weight in list_requirements(name).items():
            weights.update({other: max(weight, weights.get(other, 0)) for other in find_workspaces(location)})
        graph[name] = {other: weight for other, weight in weights.items() if other != name}
    # The root's scripts can use any workspace without declaring it.
    return {**graph, ROOT: dict.fromkeys(names, 0)} if list_scripts(ROOT) or not names else graph


def prepares_workspaces(script: str) -> bool:
    """Returns whether the root's `script` runs that of every workspace after a step of its own."""
    scripts = read_manifest(ROOT).get("scripts", {})
    delegation = re.search(DELEGATION.format(script), scripts.get(script, ""))
    return delegation is not None and (delegation.start() > 0 or f"pre{script}" in scripts)


def list_build_order(script: str) -> list[str]:
    """Returns all targets, dependencies first. Those of the root precede the other workspaces, and only its dependents follow it."""
    declared = {name: {other: weight for other, weight in edges.items() if weight} for name, edges in read_dependencies().items()}
    shared = find_reachable(list_shared_workspaces(), declared.__getitem__)
    is_root_first = prepares_workspaces(script)

    def follows_root(name: str) -> bool:
        return name != ROOT and (is_root_first or ROOT in find_reachable([name], list_requirements))

    return sorted(sort_by_dependencies(declared), key=lambda name: (follows_root(name), name == ROOT, name not in shared))


def read_targets(_arguments: list[str]) -> list[Target]:
    return [
        Target(name, list_own_paths(Path(name), list_workspaces()), sorted(dependencies))
        for name, dependencies in read_dependencies().items()
    ]


def find_inputs() -> Inputs:
    """A directory is a workspace only with a manifest, so the patterns of `workspaces` add no input."""
    contents = {"**/package.json", "**/.npmrc", "**/node_modules/**", "package-lock.json", "npm-shrinkwrap.json"}
    return Inputs(contents | list_named_files([Path(".npmrc")]), list_listed_directories(list_workspaces()))


def list_error_locations(workspace: str, line: str) -> list[str]:
    """Tools name files relative to the workspace in which they run."""
    locations = [] if "warning" in line.lower() else list_file_locations(COLOR_CODE.sub("", line))
    return [os.path.normpath(Path(workspace, location)) for location in locations if "node_modules" not in location]


def run_test_script(name: str, arguments: list[str], directory: Path, jest_options: list[str]) -> ToolResult:
    """Runs the test script of the workspace `name`, which gets `directory` for its reports."""
    variables = [f"MERGEQ_TEST_REPORTS_DIRECTORY={directory}", f"MERGEQ_JEST_RESULTS_FILE={directory / jest_results.RESULTS_FILE_NAME}"]
    command = ["env", *variables, "npm", "run", "test", *arguments, *(["--", *jest_options] if jest_options else [])]
    return run_tool(command, name, functools.partial(list_error_locations, name))


def run_tests(name: str, arguments: list[str], directory: Path) -> int:
    """Returns the status of the test script, or 0 if it passes without the quarantined tests that have failed."""
    jest_options = jest_results.list_options(read_manifest(name)["scripts"]["test"]) if needs_reports() and "--" not in arguments else []
    status, locations = run_test_script(name, arguments, directory, jest_options)

    def rerun_jest(options: list[str]) -> list[jest_results.JestTest] | None:
        with tempfile.TemporaryDirectory() as rerun_directory:
            has_passed = not run_test_script(name, arguments, Path(rerun_directory), [*jest_options, *options]).status
            return jest_results.read_tests(Path(rerun_directory)) if has_passed else None

    if jest_options and (directory / jest_results.RESULTS_FILE_NAME).exists():
        with log_result_errors(f"Jest's results for {name}"):
            tests = jest_results.read_tests(directory)
            report = jest_results.write_report(tests, directory)
            if status and has_only_quarantined_failures(name, [report]):
                has_threshold = jest_results.has_coverage_threshold(directory)
                status = 0 if jest_results.passes_without_failed_tests(tests, rerun_jest, has_threshold=has_threshold) else status
    elif status and read_quarantines():
        print(f"No quarantine applies to {name}, because its test script did not end with a complete run of Jest.", flush=True)
    report_error_locations(locations if status else [])
    return status


def build_targets(names: list[str] | None, arguments: list[str]) -> int:
    if status := subprocess.call(["npm", "ci", "--no-audit", "--no-fund", *arguments]):
        return status
    graph = read_dependencies()
    tested = set(graph if names is None else names)
    # A rebuild or a check of the mainline may lack the root, although its scripts prepare the workspaces.
    if prepares_workspaces("test"):
        tested.add(ROOT)
    for name in sorted(tested):
        if not list_scripts(name):
            print(f"Target {name} has no build or test script, so only its dependents test it.", flush=True)
    status = 0
    unbuilt: set[str] = set()
    required = find_reachable(tested | {ROOT} if "build" in list_scripts(ROOT) else tested, graph.__getitem__)

    def is_blocked(name: str) -> bool:
        return bool(unbuilt) and (ROOT in unbuilt or not unbuilt.isdisjoint(find_reachable([name], graph.__getitem__)))

    # One order of all targets makes a result independent of the selection.
    for name in list_build_order("build"):
        if name in required and "build" in list_scripts(name) and not is_blocked(name):
            result = run_tool(["npm", "run", "build", *arguments], name, functools.partial(list_error_locations, name))
            if result.status:
                report_error_locations(result.error_locations)
                report_target(name, has_passed=False)
                unbuilt.add(name)
                status = status or result.status
    for name in list_build_order("test"):
        if name in tested and not is_blocked(name):
            with tempfile.TemporaryDirectory() as directory:
                test_status = run_tests(name, arguments, Path(directory)) if "test" in list_scripts(name) else 0
                report_target(name, sorted(Path(directory).rglob("*.xml")), has_passed=not test_status)
            status = status or test_status
    return status


if __name__ == "__main__":
    run_recipe(read_targets, read_dependencies, build_targets, find_inputs)
