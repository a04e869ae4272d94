"""Asks Maven for the transitive dependencies of the modules, because an artifact from a Maven repository can depend on a module."""

from __future__ import annotations

import re
import subprocess
import sys
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

# The default version of Maven 3.8 needs the modules to be built.
TREE_GOAL = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:tree"
TREE_LINE = re.compile(r"(\W*)([^\s:]+):([^\s:]+):")
UNREADABLE_POM = re.compile(r"The POM for ([^\s:]+):([^\s:]+):\S+ is (?:missing|invalid)")
OPTION_WITH_VALUE = re.compile(r"-(b|D|f|gs|gt|P|s|t|T)|--(builder|define|file|activate-profiles|threads|(global-)?(settings|toolchains))")


@dataclass
class Tree:
    """A module's dependencies. Each is a group id and an artifact id."""

    dependencies: set[tuple[str, str]] = field(default_factory=set)
    is_complete: bool = True


def remove_goals(arguments: list[str]) -> list[str]:
    return [word for previous, word in zip(["", *arguments], arguments) if word.startswith("-") or OPTION_WITH_VALUE.fullmatch(previous)]


def read_trees(maven_command: list[str], arguments: list[str]) -> list[tuple[str, Tree]]:
    """Returns the artifact id and tree of each module that Maven could resolve. It downloads only POMs."""
    # The warning about an unreadable POM is the only sign of an incomplete tree.
    options = [word for word in remove_goals(arguments) if word not in ("-q", "--quiet")]
    with tempfile.NamedTemporaryFile() as output:
        command = [*maven_command, *options, "--fail-at-end", TREE_GOAL, f"-DoutputFile={output.name}", "-DappendOutput", "-DoutputType=text"]
        try:
            result = subprocess.run(command, stdout=subprocess.PIPE, encoding="utf-8", errors="replace", check=False)
        except OSError as error:
            print(f"Maven did not start: {error}", file=sys.stderr)
            return []
        lines = Path(output.name).read_text(encoding="utf-8", errors="replace").splitlines()
    if result.returncode:
        print(*(line for line in result.stdout.splitlines() if "ERROR" in line), sep="\n", file=sys.stderr)
    unreadable = set(UNREADABLE_POM.findall(result.stdout))
    trees: list[tuple[str, Tree]] = []
    for indent, group_id, artifact_id in (match.groups() for match in map(TREE_LINE.match, lines) if match):
        if not indent:
            trees.append((artifact_id, Tree()))
        elif trees:
            trees[-1][1].dependencies.add((group_id, artifact_id))
            trees[-1][1].is_complete &= (group_id, artifact_id) not in unreadable
    return trees
