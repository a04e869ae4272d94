#!/usr/bin/env python3
"""Measures how often the hints of the first failed Maven build name a planted compile error, on a local cluster.

Each trial submits 12 changes while landing is paused. Two of them conflict, or one conflicts with the mainline. Each of the
others adds a member to one of 8 files, which include the two of the conflict, and some of those use the same names. The exit status is 1 if the first hint is a planted
change in less than 80% of the trials.
"""

import argparse
import json
import random
import sys
import tempfile
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from landing import MERGEQ, format_commit, run_command, wait_until

GOAL = 0.8
CHANGE_COUNT = 12
FILE_COUNT = 8
LOCAL_REPOSITORY = Path.home() / ".m2/repository"
RECIPES = Path(__file__).resolve().parent.parent / "recipes"
PLUGINS = {"compiler": "3.16.0", "resources": "3.5.0", "surefire": "3.6.1", "jar": "3.5.1"}


@dataclass(frozen=True)
class Conflict:
    """One change replaces the member `old` of the class Api with `new`, and another adds `use` to a client."""

    old: str
    new: str
    use: str


SIZE = "public static int size() { return 0; }"
CALL = "int value = Api.size();"
CONFLICTS = {
    "renamed method": Conflict(SIZE, SIZE.replace("size", "count"), CALL),
    "added parameter": Conflict(SIZE, SIZE.replace("()", "(int n)"), CALL),
    "changed return type": Conflict(SIZE, SIZE.replace("int", "long"), CALL),
    "checked exception": Conflict(SIZE, SIZE.replace("()", "() throws Exception"), CALL),
    "reduced visibility": Conflict(SIZE, SIZE.replace("public", "private"), CALL),
    "removed class": Conflict("public static class Part {}", "", "Api.Part part;"),
    "abstract method": Conflict("public interface Part {}", "public interface Part { void run(); }", "class My implements Api.Part {}"),
    "changed constructor": Conflict("public Api() {}", "public Api(int n) {}", "Object api = new Api();"),
}
OTHER_MEMBERS = (
    "int field#;",
    "Object name# = Api.class.getName();",
    "int count#(java.util.List<String> list) { return list.size(); }",
    "static class Helper# implements Runnable { public void run() {} }",
    "long twice#(long value) { return 2 * value; }",
    "boolean isEmpty#(String text) { return text.isEmpty(); }",
)
ORDERS = ("declaration first", "use first", "use landed")
TRIALS = [(name, order) for order in ORDERS for name in CONFLICTS]


def format_pom(artifact_id: str, content: str) -> str:
    parent = "" if artifact_id == "root" else "<parent><groupId>a</groupId><artifactId>root</artifactId><version>1</version></parent>"
    coordinates = f"<groupId>a</groupId><artifactId>{artifact_id}</artifactId><version>1</version>"
    return f"<project><modelVersion>4.0.0</modelVersion>{parent}{coordinates}{content}</project>"


def format_source(trial_index: int, file_index: int, members: dict[int, str]) -> dict[str, str]:
    """File 0 is the declaration and file 1 its client. Each change has its own line for a member, so git merges all."""
    module, name = ("lib", "Api") if file_index == 0 else ("app", f"Client{file_index}")
    body = "".join(f"// {line}\n{members.get(line, '')}\n// end of {line}\n" for line in range(CHANGE_COUNT + 1))
    text = f"package {module}.t{trial_index};\nimport lib.t{trial_index}.Api;\npublic class {name} {{\n{body}}}\n"
    return {f"{module}/src/main/java/{module}/t{trial_index}/{name}.java": text}


def get_landed_members(trial_index: int, file_index: int) -> dict[int, str]:
    name, order = TRIALS[trial_index]
    if file_index == 0:
        return {CHANGE_COUNT: CONFLICTS[name].old}
    return {CHANGE_COUNT: CONFLICTS[name].use} if file_index == 1 and order == "use landed" else {}


def create_remote(remote: Path) -> None:
    plugins = "".join(f"<plugin><artifactId>maven-{name}-plugin</artifactId><version>{v}</version></plugin>" for name, v in PLUGINS.items())
    modules = "<packaging>pom</packaging><modules><module>lib</module><module>app</module></modules>"
    dependency = "<dependency><groupId>a</groupId><artifactId>lib</artifactId><version>1</version></dependency>"
    files = {
        ".mvn/jvm.config": "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC",
        "pom.xml": format_pom("root", f"{modules}<build><plugins>{plugins}</plugins></build>"),
        "lib/pom.xml": format_pom("lib", ""),
        "app/pom.xml": format_pom("app", f"<dependencies>{dependency}</dependencies>"),
    }
    for trial_index in range(len(TRIALS)):
        for file_index in range(FILE_COUNT):
            files |= format_source(trial_index, file_index, get_landed_members(trial_index, file_index))
    run_command("git", "init", "--quiet", "--bare", "--initial-branch=main", remote)
    run_command("git", "-C", remote, "fast-import", "--quiet", input_text=format_commit("main", "", files))


def push_branches(remote: Path, trial_index: int, rng: random.Random) -> tuple[list[str], set[str]]:
    """Returns the branches in order of submission, and the planted ones. The error needs the 10th or a later one."""
    name, order = TRIALS[trial_index]
    edits = [(rng.randrange(FILE_COUNT), {line: rng.choice(OTHER_MEMBERS).replace("#", str(line))}) for line in range(CHANGE_COUNT)]
    declaration, use = (0, {CHANGE_COUNT: CONFLICTS[name].new}), (1, {CHANGE_COUNT: CONFLICTS[name].use})
    planted_edits = {"declaration first": [use, declaration], "use first": [declaration, use], "use landed": [declaration]}[order]
    planted = dict(zip((rng.randrange(9, CHANGE_COUNT), rng.randrange(9)), planted_edits))
    branches = [f"t{trial_index}-{index}" for index in range(CHANGE_COUNT)]
    for index, branch in enumerate(branches):
        file_index, members = planted.get(index, edits[index])
        files = format_source(trial_index, file_index, get_landed_members(trial_index, file_index) | members)
        run_command("git", "-C", remote, "fast-import", "--quiet", input_text=format_commit(branch, "refs/heads/main^0", files))
    return branches, {branches[index] for index in planted}


def find_first_hints(launcher: str, client_config: Path, branches: list[str]) -> list[str]:
    """Submits `branches`, and cancels them after the first failed build, whose hints it returns."""
    failures: list[dict] = []

    def read_failures() -> bool:
        for branch in branches[9:]:
            change = json.loads(run_command(launcher, "status", branch, "--config", client_config, "--json"))
            failures.extend(build for build in change["builds"] if build.get("result") == "failed")
        return bool(failures)

    for branch in branches:
        run_command(launcher, "submit", "--config", client_config, "--ref", branch, "--id", branch)
    wait_until(read_failures, 5)
    for branch in reversed(branches):
        run_command(launcher, "cancel", branch, "--config", client_config)
    return min(failures, key=lambda build: build["finished_at_ms"]).get("hinted_changes", [])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--slots", type=int, default=4)
    parser.add_argument("--program", help="the program 'mergeq' to measure; by default that of this checkout")
    options = parser.parse_args()
    launcher = options.program or run_command("env", "MERGEQ_PRINT_LAUNCHER=1", MERGEQ).strip()
    rng = random.Random(options.seed)
    first_count = complete_count = 0
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        remote, cluster = Path(directory, "remote.git"), Path(directory, "cluster")
        create_remote(remote)
        # This downloads the plugins, and shows that the mainline builds.
        run_command("git", "clone", "--quiet", remote, Path(directory, "clone"))
        run_command("mvn", "--batch-mode", "--quiet", "--file", Path(directory, "clone"), "verify")
        stack.callback(run_command, launcher, "cluster", "down", "--data-dir", cluster)
        run_command(
            *(launcher, "cluster", "up", "--data-dir", cluster, "--repository", remote, "--coordinators=1", "--workers=1"),
            *(f"--budget={options.slots}", "--sandbox-read", LOCAL_REPOSITORY, "--sandbox-read", RECIPES),
            f"--target-command={RECIPES}/maven.py targets",
            f"--build-command={RECIPES}/maven.py build --offline -Dmaven.repo.local={LOCAL_REPOSITORY}",
        )
        run_command(launcher, "pause", "--reason", "benchmark", "--config", cluster / "client.yaml")
        for trial_index, (name, order) in enumerate(TRIALS):
            branches, planted = push_branches(remote, trial_index, rng)
            hints = find_first_hints(launcher, cluster / "client.yaml", branches)
            first_count += bool(hints) and hints[0] in planted
            complete_count += planted <= set(hints)
            print(f"{name}, {order}: planted {sorted(planted)}, hints {hints}", flush=True)
    print(f"Of {len(TRIALS)} trials, the first hint is planted in {first_count}, and every planted change is hinted in {complete_count}.")
    return int(first_count < GOAL * len(TRIALS))


if __name__ == "__main__":
    sys.exit(main())
