"""Tells a recipe whether it is the whole command that mergeq runs."""

from __future__ import annotations

import os
import shutil
from pathlib import Path

RECIPE_PROGRAMS = ("maven.py", "npm.py", "bazel/build.sh", "bazel/print_targets.py")


def is_whole_command() -> bool:
    """Otherwise the command may read files and run steps that the recipe does not know."""
    program = os.environ.get("MERGEQ_COMMAND_PROGRAM", "")
    path = Path(shutil.which(program) or program).resolve()
    return any(path == Path(__file__).resolve().parent / name for name in RECIPE_PROGRAMS)
