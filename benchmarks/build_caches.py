#!/usr/bin/env python3
"""Times Make, Maven and Bazel builds with warm caches on two versions of mergeq, in alternation.

The first change fills the cache and adds 30,000 files of 10 KiB to it. Each later change edits one source file, and lands
while others build. The exit status is 1 if the mean time for which a passed build holds its slot exceeds the goal.
"""

import argparse
import json
import os
import random
import statistics
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from landing import MERGEQ, format_commit, run_command

GOAL_RATIO = 1.2
SOURCE_COUNT = 60
LOCAL_REPOSITORY = Path.home() / ".m2/repository"
FILL_CACHE = "[ -e ~/filler ] || { mkdir ~/filler; head -c 300M /dev/urandom | split -a 4 -b 10K - ~/filler/; }"
COMMANDS = {
    "make": "make CC='ccache gcc'",
    "maven": f"[ -e ~/.m2 ] || {{ mkdir ~/.m2; cp -r {LOCAL_REPOSITORY} ~/.m2; }}\nmvn --offline --quiet compile",
    "bazel": 'bazel --output_user_root="$HOME/bazel" build //...',
}
PROJECT_FILES = {
    "Makefile": "CFLAGS = -O2\nall: $(patsubst %.c,%.o,$(wildcard src/*.c))\n",
    "pom.xml": """<project><modelVersion>4.0.0</modelVersion><groupId>a</groupId><artifactId>a</artifactId><version>1</version>
<build><sourceDirectory>src</sourceDirectory><plugins>
<plugin><artifactId>maven-compiler-plugin</artifactId><version>3.13.0</version></plugin>
<plugin><artifactId>maven-resources-plugin</artifactId><version>3.3.1</version></plugin>
</plugins></build></project>""",
    "WORKSPACE": "",
    ".bazelrc": "common --noenable_bzlmod --experimental_repository_disable_download\n",
    "BUILD": "load('rule.bzl', 'compile')\n[compile(name = path + '_rule', source = path) for path in glob(['src/*.c'])]\n",
    "rule.bzl": """def compile_source(context):
    source = context.file.source
    output = context.actions.declare_file(source.basename + ".o")
    context.actions.run(executable = "/usr/bin/gcc", arguments = ["-O2", "-c", source.path, "-o", output.path],
                        inputs = [source], outputs = [output], use_default_shell_env = True)
    return DefaultInfo(files = depset([output]))
compile = rule(compile_source, attrs = {"source": attr.label(allow_single_file = True)})
""",
}


def create_sources(index: int, revision: int) -> dict[str, str]:
    functions = "".join(
        f"int f{number}(int n) {{ int s = {revision}; for (int i = 0; i < n; i++) s += s * i / {number + 3}; return s; }}\n"
        for number in range(100)
    )
    return {f"src/s{index}.c": functions, f"src/S{index}.java": f"class S{index} {{\n{functions}}}\n"}


class Queue:
    """A local cluster with one worker, and its repository."""

    def __init__(self, launcher: Path, directory: Path, tool: str, slot_count: int, stack: ExitStack) -> None:
        self.launcher, self.directory, self.slot_count = launcher, directory, slot_count
        self.remote = directory.with_suffix(".git")
        self.change_count = 0
        self.source_order = random.Random(1).sample(range(SOURCE_COUNT), SOURCE_COUNT)
        files = PROJECT_FILES.copy()
        for index in range(SOURCE_COUNT):
            files |= create_sources(index, 0)
        run_command("git", "init", "--quiet", "--bare", "--initial-branch=main", self.remote)
        run_command("git", "-C", self.remote, "fast-import", "--quiet", input_text=format_commit("main", "", files))
        stack.callback(run_command, launcher, "cluster", "down", "--data-dir", directory)
        run_command(
            *(launcher, "cluster", "up", "--data-dir", directory, "--repository", self.remote, "--coordinators=1"),
            *("--workers=1", f"--budget={slot_count}", "--sandbox-read", LOCAL_REPOSITORY),
            f"--build-command={FILL_CACHE}\n{COMMANDS[tool]}",
        )

    def land_changes(self, count: int) -> list[int]:
        """Keeps one change per slot pending, and returns the milliseconds for which each passed build held its slot."""
        numbers = range(self.change_count + 1, self.change_count + count + 1)
        self.change_count += count
        with ThreadPoolExecutor(self.slot_count) as pool:
            builds = [build for change in pool.map(self.land_change, numbers) for build in change["builds"]]
        return [build["finished_at_ms"] - build["funded_at_ms"] for build in builds if build.get("result") == "passed"]

    def land_change(self, number: int) -> dict:
        files = create_sources(self.source_order[number % SOURCE_COUNT], number)
        commit = format_commit(f"c{number}", "refs/heads/main^0", files)
        run_command("git", "-C", self.remote, "fast-import", "--quiet", input_text=commit)
        flags = ["--config", self.directory / "client.yaml", "--ref", f"c{number}", "--wait", "--json"]
        return json.loads(run_command(self.launcher, "submit", *flags))


def compare_versions(tool: str, options: argparse.Namespace) -> float:
    """Returns the candidate's mean build time relative to the baseline's."""
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        launchers = {"baseline": options.baseline, "candidate": options.candidate}
        queues = {name: Queue(path, Path(directory, name), tool, options.slots, stack) for name, path in launchers.items()}
        means_ms: dict[str, list[int]] = {name: [] for name in queues}
        for name, queue in queues.items():
            print(f"{tool}, {name}: warm-up builds took {queue.land_changes(1) + queue.land_changes(options.slots)} ms")
        os.sync()
        for _ in range(options.rounds):
            for name, queue in queues.items():
                means_ms[name].append(round(statistics.mean(queue.land_changes(options.changes))))
    ratio = sum(means_ms["candidate"]) / sum(means_ms["baseline"])
    print(f"{tool}: means of the rounds in ms {means_ms}, ratio {ratio:.2f}", flush=True)
    return ratio


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--baseline", type=Path, required=True, help="the program 'mergeq' of the version to compare with")
    parser.add_argument("--candidate", type=Path, default=MERGEQ)
    parser.add_argument("--tools", nargs="+", choices=COMMANDS, default=list(COMMANDS))
    parser.add_argument("--slots", type=int, default=2)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--changes", type=int, default=6, help="changes per round and version")
    options = parser.parse_args()
    return int(max(compare_versions(tool, options) for tool in options.tools) > GOAL_RATIO)


if __name__ == "__main__":
    sys.exit(main())
