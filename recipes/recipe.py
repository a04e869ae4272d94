"""The parts of a recipe that do not depend on the build tool."""

from __future__ import annotations

import functools
import glob
import graphlib
import itertools
import json
import os
import re
import select
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import NamedTuple

from configured_command import is_whole_command
from graph_inputs import Inputs, convert_patterns, is_accepted

# Matches a.c:12, A.java:[12,3] and a.ts(12,3).
FILE_AND_LINE = re.compile(r"(?<![\w./@+-])([\w./@+-]+\.[A-Za-z]\w*)(?::\[?|\()(\d+)")
COLOR_CODE = re.compile(r"\x1b\[[\d;]*m")
MAX_SCANNED_LINE_LENGTH = 2000
MAX_LOCATION_COUNT = 200
POLL_INTERVAL_S = 0.1
IGNORED_PATHS_FILE = Path(".mergeq/ignored-paths")


@dataclass(frozen=True)
class Target:
    name: str
    paths: list[str]
    dependencies: list[str]


class ToolResult(NamedTuple):
    status: int
    error_locations: list[str]


def list_own_paths(directory: Path, project_directories: set[Path]) -> list[str]:
    """Returns paths that cover `directory` except its nested projects. The root has none, so its files affect every target."""
    # The same goes for a name with '*', which the graph cannot hold.
    if directory == Path(".") or "*" in str(directory):
        return []
    if not any(directory in other.parents for other in project_directories):
        return [str(directory)]
    entries = sorted(set(directory.iterdir()) - project_directories)
    return [path for entry in entries for path in list_own_paths(entry, project_directories)]


def find_owner(path: Path, project_directories: set[Path]) -> str:
    """Returns the innermost of `project_directories` that contains `path`, or "." for the root."""
    path = Path(os.path.normpath(path))
    return str(next((directory for directory in (path, *path.parents) if directory in project_directories), "."))


@functools.cache
def list_submodules() -> list[Path]:
    """Returns the directories of the git submodules. They are empty for a target command."""
    if not Path(".gitmodules").exists():
        return []
    command = ["git", "config", "--file", ".gitmodules", "--null", "--get-regexp", r"^submodule\..*\.path$"]
    entries = subprocess.run(command, stdout=subprocess.PIPE, encoding="utf-8", check=False).stdout.split("\0")
    return [Path(entry.split("\n", 1)[1]) for entry in entries if "\n" in entry]


def is_in_submodule(path: Path) -> bool:
    return any(path.is_relative_to(submodule) for submodule in list_submodules())


def find_reachable(names: Iterable[str], list_successors: Callable[[str], Iterable[str]]) -> set[str]:
    """Returns `names` and everything that `list_successors` leads to from them."""
    reached = set(names)
    worklist = list(reached)
    while worklist:
        successors = set(list_successors(worklist.pop())) - reached
        reached |= successors
        worklist += successors
    return reached


def sort_by_dependencies(weights: dict[str, dict[str, int]]) -> list[str]:
    """Returns the keys, dependencies first. A cycle loses its edge of least weight, where `weights[name][dependency]` is an edge."""
    graph = {name: dict(sorted(weights[name].items())) for name in sorted(weights)}
    while True:
        try:
            return list(graphlib.TopologicalSorter(graph).static_order())
        except graphlib.CycleError as error:
            cycle = error.args[1]
            _, name, dependency = min((graph[name][dependency], name, dependency) for dependency, name in zip(cycle, cycle[1:]))
            del graph[name][dependency]


def list_ignored_patterns() -> list[str]:
    lines = IGNORED_PATHS_FILE.read_text(encoding="utf-8-sig").splitlines() if IGNORED_PATHS_FILE.exists() else []
    return [pattern for line in lines if (pattern := line.strip().strip("/")) and not pattern.startswith("#")]


def list_ignored_paths() -> list[str]:
    """Returns the paths that match a line of IGNORED_PATHS_FILE."""
    paths = {path for pattern in list_ignored_patterns() for path in glob.glob(pattern, recursive=True)}
    # The graph cannot hold other names, so those paths keep affecting every target.
    return sorted(path for path in paths if path.isprintable() and "*" not in path)


def format_inputs(inputs: Inputs) -> dict[str, list[str]]:
    """Adds the inputs of every recipe, among them its own scripts if the repository has those."""
    if not is_whole_command():
        # Another step of the command may read any file.
        return {"contents": ["**"], "names": ["**"]}
    scripts = [Path(__file__).resolve().parent / "**" / "*.py", Path(sys.argv[0]).resolve()]
    return {
        "contents": sorted(convert_patterns([*inputs.contents, *scripts, IGNORED_PATHS_FILE, ".gitmodules"])),
        "names": sorted(convert_patterns([*inputs.names, *list_ignored_patterns()])),
    }


def print_graph(targets: list[dict[str, object]], inputs: Inputs | None = None) -> None:
    """Without `inputs`, the command runs for every change."""
    ignored_paths = list_ignored_paths()
    # Coordinators before 0.4 refuse the field, even if it is empty.
    optional_fields: dict[str, object] = {"ignored_paths": ignored_paths} if ignored_paths else {}
    if inputs is not None and is_accepted():
        optional_fields["inputs"] = format_inputs(inputs)
    json.dump({"format": "mergeq-targets/1", "targets": targets, **optional_fields}, sys.stdout, indent=0)


class LineFollower:
    """Reads a file to which another process appends."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.offset = 0

    def read_lines(self) -> Iterator[str]:
        """Yields the lines that were completed since the last call."""
        if self.path.exists():
            with self.path.open("rb") as file:
                file.seek(self.offset)
                for line in itertools.takewhile(lambda text: text.endswith(b"\n"), file):
                    self.offset += len(line)
                    yield line[:-1].decode()


def list_file_locations(line: str) -> list[str]:
    """Returns each PATH:LINE that a line of a compiler's or a test's output names."""
    return [f"{path}:{number}" for path, number in FILE_AND_LINE.findall(line)]


def copy_output(process: subprocess.Popen, poll: Callable[[], None]) -> Iterator[str]:
    """Copies the output of `process` until it exits, and yields the lines. A server that it started may keep the pipe open."""
    partial_line = b""
    has_exited = False
    while not has_exited:
        # After the exit, one more read empties the pipe.
        has_exited = process.poll() is not None
        poll()
        if select.select([process.stdout], [], [], POLL_INTERVAL_S)[0]:
            if not (chunk := os.read(process.stdout.fileno(), 1 << 20)):
                break
            sys.stdout.buffer.write(chunk)
            sys.stdout.flush()
            *lines, partial_line = (line[:MAX_SCANNED_LINE_LENGTH] for line in (partial_line + chunk).split(b"\n"))
            yield from (line.decode(errors="replace") for line in lines)
    yield partial_line.decode(errors="replace")


def run_tool(command: list[str], directory: str, scan_line: Callable[[str], Iterable[str]], poll: Callable[[], None] = lambda: None) -> ToolResult:
    """Runs `command` and copies its output, in which `scan_line` finds locations. Calls `poll` repeatedly, and last after the exit."""
    locations: dict[str, None] = {}
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        for line in copy_output(process, poll):
            for location in scan_line(line):
                if len(locations) < MAX_LOCATION_COUNT:
                    locations[location] = None
    poll()
    return ToolResult(process.returncode, list(locations))


def report_error_locations(locations: Iterable[str]) -> None:
    with open(os.environ.get("MERGEQ_ERROR_LOCATIONS_FILE", os.devnull), "a", encoding="utf-8") as file:
        file.writelines(f"{location}\n" for location in locations)


def run_recipe(
    read_targets: Callable[[list[str]], list[Target]],
    list_names: Callable[[], Iterable[str]],
    build_targets: Callable[[list[str] | None, list[str]], int],
    find_inputs: Callable[[], Inputs | None] = lambda: None,
) -> None:
    """Runs the subcommand `targets` or `build` with the remaining arguments. `build_targets` receives None for all targets."""
    if sys.argv[1:2] == ["targets"]:
        print_graph(list(map(asdict, read_targets(sys.argv[2:]))), find_inputs())
    elif sys.argv[1:2] == ["build"]:
        requested = set(Path(os.environ["MERGEQ_TARGETS_FILE"]).read_text(encoding="utf-8").splitlines())
        requested = {name for name in requested if not name.startswith("ignored:")}
        if not requested:
            print("Only ignored paths have changed, so there is nothing to build.")
            return
        # '*' may stand for a graph that cannot be read. An unknown name is a removed target, whose removal can break any other.
        is_subset = "*" not in requested and requested.issubset(list_names())
        sys.exit(build_targets(sorted(requested) if is_subset else None, sys.argv[2:]))
    else:
        sys.exit(f"usage: {sys.argv[0]} targets|build [ARGUMENT...]")
