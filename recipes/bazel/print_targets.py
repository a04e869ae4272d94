#!/usr/bin/env python3
"""Prints the Bazel workspace in the current directory as a mergeq target graph.

The arguments are passed to `bazel query`.
"""

import posixpath
import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from recipe import print_graph  # noqa: E402

# Toolchain resolution adds dependencies on these rules, which `bazel query` does not report.
GLOBAL_RULE_CLASSES = {"toolchain", "platform"}


def convert_label_to_path(label: str) -> str:
    package, name = label.removeprefix("//").split(":", 1)
    return posixpath.join(package, name)


def is_global_file(path: str) -> bool:
    """Returns whether `path` can affect rules that do not list it. Such a file gets no owner."""
    return "/" not in path or path.endswith((".bzl", ".bazelrc", ".patch"))


def convert_query_result(query: ElementTree.Element) -> list[dict[str, object]]:
    source_labels = {source.attrib["name"] for source in query.iterfind("source-file")}
    rules = {rule.attrib["name"]: rule for rule in query if rule.tag in ("rule", "package-group")}
    producers = {name: name for name in rules}
    producers.update({file.attrib["name"]: file.attrib["generating-rule"] for file in query.iterfind("generated-file")})
    global_rules = {name for name, rule in rules.items() if rule.get("class") in GLOBAL_RULE_CLASSES}

    targets: list[dict[str, object]] = []
    for name, rule in rules.items():
        inputs = {element.attrib["name"] for element in rule.iterfind("rule-input")}
        sources = inputs & source_labels
        packages = {label.split(":", 1)[0] for label in sources | {name}}
        build_files = {f"{package}:{file}" for package in packages for file in ("BUILD", "BUILD.bazel")}
        paths = map(convert_label_to_path, sources | (build_files & source_labels))
        targets.append({
            "name": name,
            "paths": sorted(path for path in paths if not is_global_file(path) and "*" not in path),
            "dependencies": sorted({producers[label] for label in inputs if label in producers} | global_rules),
        })
    return targets


def main() -> None:
    command = ["bazel", "query", "--output=xml", "--order_output=no", *sys.argv[1:], "//...:*"]
    result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
    if result.returncode != 0:
        sys.exit(result.returncode)
    print_graph(convert_query_result(ElementTree.fromstring(result.stdout)))


if __name__ == "__main__":
    main()
