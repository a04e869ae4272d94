"""Prints the target patterns of a mergeq build. The argument is a file with the labels of all rules that may be built."""

import itertools
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from recipe import list_submodules


def convert_label_to_pattern(label: bytes) -> bytes:
    """Bazel 7 misreads a pattern that is not ASCII, so such a rule is selected with its package or a parent directory."""
    package = label.split(b":", 1)[0]
    if package.isascii():
        return label if label.isascii() else package + b":all"
    return b"/".join([*itertools.takewhile(bytes.isascii, package.split(b"/")), b"..."])


def main() -> None:
    requested = set(Path(os.environ["MERGEQ_TARGETS_FILE"]).read_bytes().splitlines())
    rules = set(Path(sys.argv[1]).read_bytes().splitlines())
    for name in sorted(requested - rules - {b"*"}):
        sys.stderr.buffer.write(b"Skipping " + name + b", which is manual or no rule of this tree.\n")
    # The target command does not see the packages of a submodule, so any change can affect them.
    prefixes = tuple(b"//" + os.fsencode(path) + separator for path in list_submodules() for separator in (b":", b"/"))
    selected = (rule for rule in rules if b"*" in requested or rule in requested or rule.startswith(prefixes))
    sys.stdout.buffer.writelines(pattern + b"\n" for pattern in sorted(set(map(convert_label_to_pattern, selected))))


if __name__ == "__main__":
    main()
