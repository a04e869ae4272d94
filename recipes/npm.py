#!/usr/bin/env python3
"""Prints npm workspaces as a mergeq target graph, or builds and tests the affected ones. A target's name is its directory."""

import functools
import json
import os
import re
import subprocess
from pathlib import Path

from recipe import Target, list_file_locations, list_own_paths, report_failed_target, run_recipe, run_tool

COLOR_CODE = re.compile(r"\x1b\[[\d;]*m")
DEPENDENCY_FIELDS = ("dependencies", "devDependencies", "peerDependencies", "optionalDependencies")


@functools.cache
def read_targets() -> list[Target]:
    # npm expands the patterns of `workspaces` itself.
    output = subprocess.check_output(["npm", "exec", "--offline", "--workspaces", "--call", "pwd"], encoding="utf-8")
    directories = {Path(os.path.relpath(line)) for line in output.splitlines()}
    manifests = {str(path): json.loads((path / "package.json").read_bytes()) for path in sorted(directories)}
    names_by_package = {manifest.get("name", Path(name).name): name for name, manifest in manifests.items()}
    targets = []
    for name, manifest in manifests.items():
        dependencies = {
            names_by_package.get(package) or os.path.normpath(Path(name, version.removeprefix("file:")))
            for field in DEPENDENCY_FIELDS
            for package, version in manifest.get(field, {}).items()
        }
        targets.append(Target(name, list_own_paths(Path(name), directories), sorted(dependencies & manifests.keys() - {name})))
    return targets


def list_build_order(names: list[str]) -> list[str]:
    """Returns `names` and their transitive dependencies, dependencies first. Workspaces may form cycles."""
    dependencies = {target.name: target.dependencies for target in read_targets()}
    order: list[str] = []

    def visit_target(name: str) -> None:
        if name in dependencies:
            for dependency in dependencies.pop(name):
                visit_target(dependency)
            order.append(name)

    for name in names:
        visit_target(name)
    return order


def list_error_locations(workspace: str, line: str) -> list[str]:
    """Tools name files relative to the workspace in which they run."""
    locations = [] if "warning" in line.lower() else list_file_locations(COLOR_CODE.sub("", line))
    return [os.path.normpath(Path(workspace, location)) for location in locations if "node_modules" not in location]


def build_targets(names: list[str], arguments: list[str]) -> int:
    if status := subprocess.call(["npm", "ci", "--no-audit", "--no-fund", *arguments]):
        return status
    for script, workspaces in (("build", list_build_order(names)), ("test", names)):
        for name in workspaces:
            scan_line = functools.partial(list_error_locations, name)
            if status := run_tool(["npm", "run", script, "--if-present", *arguments], name, scan_line):
                report_failed_target(name)
                return status
    return 0


if __name__ == "__main__":
    run_recipe(read_targets, build_targets)
