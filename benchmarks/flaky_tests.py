#!/usr/bin/env python3
"""Runs a Maven or Bazel project with a test that fails 30% of its runs on a local cluster, before and after its quarantine.

Every change edits the library on which three tested targets depend. A test of another target fails 3% of its runs. Bazel runs its tests with
pytest, which this interpreter must have. The exit status is 1 if a check fails.
"""

import argparse
import itertools
import json
import re
import shutil
import statistics
import sys
import tempfile
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from hints import LOCAL_REPOSITORY, PLUGINS, RECIPES, format_pom
from landing import MERGEQ, format_commit, run_command, wait_until

FAILURE_RATES = {"cart": 0.3, "search": 0.03, "billing": 0}
MIN_FLAKE_COUNT = 5
MAX_CHANGE_COUNT = 60
JUNIT_VERSION = "6.1.3"


@dataclass(frozen=True)
class Project:
    files: dict[str, str]
    cluster_options: list[object]
    flaky_target: str
    flaky_test: str
    defect_files: dict[str, str]
    defect_test: str
    format_edit: Callable[[int], dict[str, str]]


def create_maven_project(directory: Path) -> Project:
    def format_test(module: str, other_result: str) -> dict[str, str]:
        name = f"{module.title()}Test"
        return {
            f"{module}/src/test/java/{name}.java": f"import org.junit.jupiter.api.*;\nclass {name} {{\n"
            f'@Test void timing() {{ Assertions.assertTrue(Math.random() >= {FAILURE_RATES[module]}, "too slow"); }}\n'
            f'@Test void total() {{ Assertions.assertTrue({other_result}, "wrong total"); }}\n}}\n'
        }

    def format_dependency(group: str, artifact: str, version: str) -> str:
        return f"<dependency><groupId>{group}</groupId><artifactId>{artifact}</artifactId><version>{version}</version></dependency>"

    plugins = "".join(f"<plugin><artifactId>maven-{name}-plugin</artifactId><version>{v}</version></plugin>" for name, v in PLUGINS.items())
    modules = "".join(f"<module>{name}</module>" for name in ["lib", *FAILURE_RATES])
    dependencies = format_dependency("a", "lib", "1") + format_dependency("org.junit.jupiter", "junit-jupiter", JUNIT_VERSION)
    files = {
        ".mvn/jvm.config": "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC",
        "pom.xml": format_pom("root", f"<packaging>pom</packaging><modules>{modules}</modules><build><plugins>{plugins}</plugins></build>"),
        "lib/pom.xml": format_pom("lib", ""),
    }
    for module in FAILURE_RATES:
        files |= {f"{module}/pom.xml": format_pom(module, f"<dependencies>{dependencies}</dependencies>"), **format_test(module, "true")}
    # This downloads the plugins and JUnit.
    for path, text in files.items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).write_text(text)
    run_command("mvn", "--batch-mode", "--quiet", "--file", directory, "-Dmaven.test.failure.ignore", "verify", "dependency:tree")
    arguments = f"--offline -Dmaven.repo.local={LOCAL_REPOSITORY}"
    return Project(
        files,
        [
            f"--sandbox-read={LOCAL_REPOSITORY}",
            f"--target-command={RECIPES}/maven.py targets {arguments}",
            f"--build-command={RECIPES}/maven.py build {arguments}",
        ],
        "cart",
        "CartTest#timing",
        format_test("cart", "false"),
        "CartTest#total",
        lambda index: {f"lib/src/main/java/Edit{index}.java": f"class Edit{index} {{}}\n"},
    )


def create_bazel_project(directory: Path) -> Project:
    def format_test(package: str, other_result: bool) -> dict[str, str]:
        return {
            f"{package}/test_{package}.py": f"import random\ndef test_timing(): assert random.random() >= {FAILURE_RATES[package]}\n"
            f"def test_total(): assert {other_result}\n"
        }

    files = {
        "WORKSPACE": "",
        "BUILD": "",
        ".bazelrc": "startup --host_jvm_args=-XX:TieredStopAtLevel=1\ncommon --noenable_bzlmod --experimental_repository_disable_download\n",
        "rules.bzl": "def write_script(context):\n"
        f"    script = '{sys.executable} -m pytest -p no:cacheprovider --junitxml=$XML_OUTPUT_FILE ' + context.files.srcs[0].short_path\n"
        "    context.actions.write(context.outputs.executable, script, is_executable = True)\n"
        "    return DefaultInfo(runfiles = context.runfiles(context.files.srcs))\n"
        "pytest_test = rule(write_script, test = True, attrs = {'srcs': attr.label_list(allow_files = True)})\n",
        "lib/BUILD": "filegroup(name = 'lib', srcs = glob(['*.txt']), visibility = ['//visibility:public'])\n",
        "lib/first.txt": "",
    }
    for package in FAILURE_RATES:
        rule = f"load('//:rules.bzl', 'pytest_test')\npytest_test(name = 'test', srcs = ['test_{package}.py', '//lib'])\n"
        files |= {f"{package}/BUILD": rule, **format_test(package, True)}
    # The tools of conda-forge's Bazel run only in their default installation.
    (directory / "bin").mkdir(parents=True)
    (directory / "WORKSPACE").touch()
    installation = run_command("env", "-C", directory, "bazel", "--batch", f"--output_base={directory}/base", "info", "install_base").strip()
    wrapper = directory / "bin/bazel"
    wrapper.write_text(f'#!/bin/sh\nexec {shutil.which("bazel")} --install_base={installation} --output_user_root="$HOME/bazel" "$@"\n')
    wrapper.chmod(0o755)
    prefix = f"PATH={wrapper.parent}:$PATH {RECIPES}/bazel"
    return Project(
        files,
        [
            *(f"--sandbox-read={path}" for path in {wrapper.parent, installation, sys.prefix, sys.base_prefix}),
            f"--target-command={prefix}/print_targets.py",
            f"--build-command={prefix}/build.sh",
        ],
        "//cart:test",
        "cart.test_cart#test_timing",
        format_test("cart", False),
        "cart.test_cart#test_total",
        lambda index: {f"lib/edit{index}.txt": ""},
    )


def list_failed_tests(build: dict[str, Any]) -> set[str]:
    return {test["name"] for test in build.get("failed_tests", [])}


class Scenario:
    def __init__(self, project: Project, remote: Path, launcher: str, client_config: Path) -> None:
        self.project, self.remote, self.launcher, self.client_config = project, remote, launcher, client_config
        self.change_numbers = itertools.count(1)
        self.has_passed = True

    def run_client(self, *arguments: str) -> Any:
        return json.loads(run_command(self.launcher, *arguments, "--json", "--config", self.client_config))

    def read_route(self, path: str) -> Any:
        config = self.client_config.read_text()
        headers = {"Authorization": "Bearer " + re.findall(r"token: (\S+)", config)[0]}
        with urllib.request.urlopen(urllib.request.Request(re.findall(r"http\S+", config)[0] + path, headers=headers)) as response:
            return json.load(response)

    def check_result(self, is_met: bool, description: str) -> None:
        self.has_passed &= is_met
        print(f"{'ok    ' if is_met else 'FAILED'} {description}", flush=True)

    def run_change(self, extra_files: dict[str, str]) -> dict[str, Any]:
        """Submits a change, and returns it once it is final."""
        number = next(self.change_numbers)
        name = f"c{number}"
        commit = format_commit(name, "refs/heads/main^0", self.project.format_edit(number) | extra_files)
        run_command("git", "-C", self.remote, "fast-import", "--quiet", input_text=commit)
        self.run_client("submit", "--ref", name, "--id", name)
        wait_until(lambda: self.read_route(f"/v1/changes/{name}?wait_ms=20000")["state"] != "pending", 0)
        change = self.read_route(f"/v1/changes/{name}")
        builds = (
            f"{build['id']} {build['kind']} {build.get('result')} {sorted(list_failed_tests(build))} of {sorted(self.list_tested_targets(build))}"
            for build in change["builds"]
        )
        print(f"{name} {change['state']}: {'; '.join(builds)}", flush=True)
        return change

    def run_valid_changes(self) -> list[dict[str, Any]]:
        """Runs changes until the flaky test has failed in those of MIN_FLAKE_COUNT."""
        changes: list[dict[str, Any]] = []
        while sum(map(self.has_flake, changes)) < MIN_FLAKE_COUNT and len(changes) < MAX_CHANGE_COUNT:
            changes.append(self.run_change({}))
        flaky_changes = list(filter(self.has_flake, changes))
        self.check_result(len(flaky_changes) >= MIN_FLAKE_COUNT, f"the test failed for {len(flaky_changes)} of {len(changes)} changes")
        self.check_result(all(change["state"] == "landed" for change in changes), "every valid change landed")
        for label, selected in (("with", flaky_changes), ("without", [change for change in changes if change not in flaky_changes])):
            if latencies_s := [(change["resolved_at_ms"] - change["accepted_at_ms"]) / 1000 for change in selected]:
                print(f"       median latency {label} a flake: {statistics.median(latencies_s):.1f} s")
        return changes

    def list_tested_targets(self, build: dict[str, Any]) -> set[str]:
        if build.get("result") not in ("passed", "failed"):
            return set()
        return {test["target"] for test in self.read_route(f"/v1/builds/{build['id']}/tests")["tests"]}

    def has_flake(self, change: dict[str, Any]) -> bool:
        return any(self.project.flaky_test in list_failed_tests(build) for build in change["builds"])

    def list_rebuilds(self, change: dict[str, Any]) -> list[dict[str, Any]]:
        """Returns the finished builds that started after one in which only the flaky test had failed."""
        flakes = [b for b in change["builds"] if b.get("result") == "failed" and list_failed_tests(b) == {self.project.flaky_test}]
        return [
            build
            for build in change["builds"]
            if build.get("result") in ("passed", "failed") and any(flake["finished_at_ms"] <= build["funded_at_ms"] for flake in flakes)
        ]

    def had_failed_check(self, start_ms: int, end_ms: int) -> bool:
        """Returns whether the latest check of the mainline was a failed one at some time of the interval."""
        events = self.read_route("/v1/events?limit=10000")["events"]
        checks = [event for event in events if event["type"] == "build_finished" and event["head"] == "(mainline)"]
        earlier = [check for check in checks if check["time_s"] * 1000 < start_ms]
        later = [check for check in checks if start_ms <= check["time_s"] * 1000 <= end_ms]
        return any(check["result"] == "failed" for check in earlier[-1:] + later)

    def check_before_quarantine(self) -> None:
        short_count = exempt_count = full_count = 0
        for change in self.run_valid_changes():
            for build in self.list_rebuilds(change):
                if self.list_tested_targets(build) == {self.project.flaky_target}:
                    short_count += 1
                # No pass is reused while the mainline may be broken, and the test also fails checks of the mainline.
                elif self.had_failed_check(change["accepted_at_ms"], build["funded_at_ms"]):
                    exempt_count += 1
                else:
                    full_count += 1
        self.check_result(
            short_count > 0 and not full_count,
            f"{short_count} rebuilds ran only the test's target, {exempt_count} ran more after a failed check, and {full_count} otherwise",
        )
        ranking = [test["name"] for test in self.run_client("tests")["tests"]]
        self.check_result(ranking[:1] == [self.project.flaky_test], f"the test ranks first in {ranking}")

    def check_quarantine(self) -> None:
        self.run_client("quarantine", self.project.flaky_test, "--until", "1d")
        builds = [build for change in self.run_valid_changes() for build in change["builds"]]
        results = [build.get("result") for build in builds if list_failed_tests(build) == {self.project.flaky_test}]
        self.check_result(set(results) == {"passed"}, f"{results.count('passed')} of the {len(results)} builds with only that failure passed")
        defect = self.run_change(self.project.defect_files)
        explanation = run_command(self.launcher, "explain", defect["id"], "--config", self.client_config)
        self.check_result(defect["state"] == "failed" and self.project.defect_test in explanation, "a defect in the same target failed")


def main() -> int:
    projects = {"maven": create_maven_project, "bazel": create_bazel_project}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tool", choices=projects)
    parser.add_argument("--slots", type=int, default=1, help="with spare slots, a change needs several full builds to land")
    parser.add_argument("--program", help="the program 'mergeq' to measure; by default that of this checkout")
    options = parser.parse_args()
    launcher = options.program or run_command("env", "MERGEQ_PRINT_LAUNCHER=1", MERGEQ).strip()
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        remote, cluster = Path(directory, "remote.git"), Path(directory, "cluster")
        project = projects[options.tool](Path(directory, "project"))
        run_command("git", "init", "--quiet", "--bare", "--initial-branch=main", remote)
        run_command("git", "-C", remote, "fast-import", "--quiet", input_text=format_commit("main", "", project.files))
        stack.callback(run_command, launcher, "cluster", "down", "--data-dir", cluster)
        run_command(
            *(launcher, "cluster", "up", "--data-dir", cluster, "--repository", remote, "--coordinators=1", "--workers=1"),
            *(f"--budget={options.slots}", "--target-timeout=5m", f"--sandbox-read={RECIPES}", *project.cluster_options),
        )
        scenario = Scenario(project, remote, launcher, cluster / "client.yaml")
        scenario.check_before_quarantine()
        scenario.check_quarantine()
    return int(not scenario.has_passed)


if __name__ == "__main__":
    sys.exit(main())
