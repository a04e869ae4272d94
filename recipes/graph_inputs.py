"""Describes what a target graph was computed from, so that mergeq can skip the command for a change that touches none of it."""

from __future__ import annotations

import os
import re
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

# A character that mergeq's patterns cannot hold, or a wildcard of another syntax.
UNSUPPORTED_SYNTAX = re.compile(r"\$?\{[^}]*\}|\[[^]]*\]|[][{}?\\*!]|[^ -~]")


@dataclass
class Inputs:
    """Patterns in which `*` is part of a name, and `**` any number of names. A pattern without either includes everything below it."""

    # The files whose modification, addition or deletion can change the graph.
    contents: set[str] = field(default_factory=set)
    # The files and directories of which only the addition or deletion can.
    names: set[str] = field(default_factory=set)


def is_accepted() -> bool:
    """Coordinators before 0.6 refuse a graph with inputs."""
    return os.environ.get("MERGEQ_ACCEPTS_INPUTS") == "1"


def convert_patterns(paths: Iterable[str | Path]) -> set[str]:
    """Returns patterns that match at least `paths`, which may have wildcards of any syntax. It omits those outside the repository."""
    relative_paths = {os.path.relpath(path) for path in paths if str(path)}
    return {"/".join(map(convert_name, path.split("/"))) for path in relative_paths if path.split("/")[0] != ".."}


def convert_name(name: str) -> str:
    return name if name == "**" else re.sub(r"\*+", "*", UNSUPPORTED_SYNTAX.sub("*", name))


def list_named_files(configuration_files: Iterable[Path]) -> set[str]:
    """Returns the existing files that a word of `configuration_files` names, also after a variable for the repository's root."""
    texts = (path.read_text(encoding="utf-8", errors="replace") for path in configuration_files if path.is_file())
    words = {word for text in texts for word in re.findall(r"[\w./+-]+", text)}
    # A short option may precede its value without a space.
    paths = {path.lstrip("/") for word in words for path in (word, word[2:])}
    return {path for path in paths if os.path.isfile(path)}


def list_listed_directories(project_directories: set[Path]) -> set[str]:
    """Returns patterns for the entries that `recipe.list_own_paths` lists, which are those around a nested project."""
    parents = {parent for directory in project_directories for parent in directory.parents}
    projects = project_directories - {Path(".")}
    return {f"{parent}/*" for parent in parents if not projects.isdisjoint([parent, *parent.parents])}
