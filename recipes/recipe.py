"""The parts of a recipe that do not depend on the build tool."""

import glob
import json
import os
import re
import select
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from dataclasses import asdict, dataclass
from pathlib import Path

# Matches a.c:12, A.java:[12,3] and a.ts(12,3).
FILE_AND_LINE = re.compile(r"(?<![\w./@+-])([\w./@+-]+\.[A-Za-z]\w*)(?::\[?|\()(\d+)")
MAX_SCANNED_LINE_LENGTH = 2000
MAX_LOCATION_COUNT = 200
POLL_INTERVAL_S = 0.1
IGNORED_PATHS_FILE = Path(".mergeq/ignored-paths")


@dataclass(frozen=True)
class Target:
    name: str
    paths: list[str]
    dependencies: list[str]


def list_own_paths(directory: Path, project_directories: set[Path]) -> list[str]:
    """Returns paths that cover `directory` except its nested projects. The root has none, so its files affect every target."""
    if directory == Path("."):
        return []
    if not any(directory in other.parents for other in project_directories):
        return [str(directory)]
    entries = sorted(set(directory.iterdir()) - project_directories)
    return [path for entry in entries for path in list_own_paths(entry, project_directories)]


def list_ignored_paths() -> list[str]:
    """Returns the paths that match a line of IGNORED_PATHS_FILE."""
    lines = IGNORED_PATHS_FILE.read_text(encoding="utf-8-sig").splitlines() if IGNORED_PATHS_FILE.exists() else []
    paths: set[str] = set()
    for line in lines:
        if (pattern := line.strip().strip("/")) and not pattern.startswith("#"):
            paths.update(glob.glob(pattern, recursive=True))
    # The graph cannot hold other names, so those paths keep affecting every target.
    return sorted(path for path in paths if path.isprintable() and "*" not in path)


def print_graph(targets: list[dict[str, object]]) -> None:
    ignored_paths = list_ignored_paths()
    # Coordinators before 0.4 refuse the field, even if it is empty.
    optional_fields = {"ignored_paths": ignored_paths} if ignored_paths else {}
    json.dump({"format": "mergeq-targets/1", "targets": targets, **optional_fields}, sys.stdout, indent=0)


def report_failed_target(name: str) -> None:
    with open(os.environ["MERGEQ_FAILED_TARGETS_FILE"], "a", encoding="utf-8") as file:
        print(name, file=file)


def list_file_locations(line: str) -> list[str]:
    """Returns each PATH:LINE that a line of a compiler's or a test's output names."""
    return [f"{path}:{number}" for path, number in FILE_AND_LINE.findall(line)]


def copy_output(process: subprocess.Popen) -> Iterator[str]:
    """Copies the output of `process` until it exits, and yields the lines. A server that it started may keep the pipe open."""
    partial_line = b""
    has_exited = False
    while not has_exited:
        # After the exit, one more read empties the pipe.
        has_exited = process.poll() is not None
        if select.select([process.stdout], [], [], POLL_INTERVAL_S)[0]:
            if not (chunk := os.read(process.stdout.fileno(), 1 << 20)):
                break
            sys.stdout.buffer.write(chunk)
            sys.stdout.flush()
            *lines, partial_line = (line[:MAX_SCANNED_LINE_LENGTH] for line in (partial_line + chunk).split(b"\n"))
            yield from (line.decode(errors="replace") for line in lines)
    yield partial_line.decode(errors="replace")


def run_tool(command: list[str], directory: str, scan_line: Callable[[str], Iterable[str]]) -> int:
    """Runs `command` and copies its output. If it fails, reports the locations that `scan_line` found in that output."""
    locations: dict[str, None] = {}
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        for line in copy_output(process):
            for location in scan_line(line):
                if len(locations) < MAX_LOCATION_COUNT:
                    locations[location] = None
    if process.returncode:
        with open(os.environ.get("MERGEQ_ERROR_LOCATIONS_FILE", os.devnull), "a", encoding="utf-8") as file:
            file.writelines(f"{location}\n" for location in locations)
    return process.returncode


def run_recipe(read_targets: Callable[[], list[Target]], build_targets: Callable[[list[str], list[str]], int]) -> None:
    """Runs the subcommand `targets` or `build`. `build_targets` receives target names and the remaining arguments."""
    if sys.argv[1:] == ["targets"]:
        print_graph(list(map(asdict, read_targets())))
    elif sys.argv[1:2] == ["build"]:
        requested = set(Path(os.environ["MERGEQ_TARGETS_FILE"]).read_text(encoding="utf-8").splitlines())
        requested = {name for name in requested if not name.startswith("ignored:")}
        if not requested:
            print("Only ignored paths have changed, so there is nothing to build.")
            return
        names = [target.name for target in read_targets()]
        # An unknown name is '*' or a removed target, whose removal can break any other.
        selected = [name for name in names if name in requested] if requested.issubset(names) else names
        sys.exit(build_targets(selected, sys.argv[2:]))
    else:
        sys.exit(f"usage: {sys.argv[0]} targets | build [ARGUMENT...]")
