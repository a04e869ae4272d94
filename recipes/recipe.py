"""The parts of a recipe that do not depend on the build tool."""

import json
import os
import sys
from collections.abc import Callable
from dataclasses import asdict, dataclass
from pathlib import Path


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


def report_failed_target(name: str) -> None:
    with open(os.environ["MERGEQ_FAILED_TARGETS_FILE"], "a", encoding="utf-8") as file:
        print(name, file=file)


def run_recipe(read_targets: Callable[[], list[Target]], build_targets: Callable[[list[str], list[str]], int]) -> None:
    """Runs the subcommand `targets` or `build`. `build_targets` receives target names and the remaining arguments."""
    if sys.argv[1:] == ["targets"]:
        json.dump({"format": "mergeq-targets/1", "targets": list(map(asdict, read_targets()))}, sys.stdout, indent=0)
    elif sys.argv[1:2] == ["build"]:
        requested = set(Path(os.environ["MERGEQ_TARGETS_FILE"]).read_text(encoding="utf-8").splitlines())
        names = [target.name for target in read_targets()]
        # An unknown name is '*' or a removed target, whose removal can break any other.
        selected = [name for name in names if name in requested] if requested.issubset(names) else names
        sys.exit(build_targets(selected, sys.argv[2:]))
    else:
        sys.exit(f"usage: {sys.argv[0]} targets | build [ARGUMENT...]")
