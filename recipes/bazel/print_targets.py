#!/usr/bin/env python3
"""Prints the Bazel workspace in the current directory as a mergeq target graph.

The arguments are passed to `bazel query`.
"""

from __future__ import annotations

import posixpath
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterable
from pathlib import Path
from xml.etree import ElementTree

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from graph_inputs import Inputs
from recipe import find_reachable, print_graph

# Toolchain resolution adds dependencies on these rules, which `bazel query` does not report.
GLOBAL_RULE_CLASSES = {"toolchain", "platform"}
REPOSITORY_FILES = ("WORKSPACE", "WORKSPACE.bazel", "WORKSPACE.bzlmod", "MODULE.bazel")
STARLARK_SUFFIXES = (".bzl", ".scl")
# Bazel requires it of a file that MODULE.bazel includes.
INCLUDED_FILE_SUFFIX = ".MODULE.bazel"
MAIN_LABEL = re.compile(r"(?<![\w/:])@{0,2}//([\w./+-]*)(?::([\w./+-]+))?")
RELATIVE_LABEL = re.compile(r"""["'](:[\w./+-]+)["']""")
BUILTIN_LABEL = re.compile(r"@@?bazel_tools//")
RC_IMPORT = re.compile(r"^\s*(?:try-)?import\s+(?:%workspace%/)?(\S+)", re.MULTILINE)
# An input that Bazel cannot load may depend on any rule, so this target does.
UNKNOWN_INPUT = "unknown-input"
PARTIAL_RESULT_STATUS = 3
# What Bazel loads under a fixed name, and the files of `is_global_file`, which get an owner if they are ignored.
LOADED_FILE_PATTERNS = {"*", *(f"**/{name}" for name in ("BUILD", "BUILD.*", "WORKSPACE*", "*.bazel", "*.bzl", "*.scl", "*.bazelrc", "*.patch"))}
# These override the options that an rc file sets for interactive queries.
QUERY_OPTIONS = (
    "--output=xml --order_output=no --noconsistent_labels --norelative_locations --xml:line_numbers --noxml:default_values"
    " --implicit_deps --tool_deps --nodep_deps --include_aspects --aspect_deps=conservative --noinfer_universe_scope --universe_scope="
)


def decode_name(name: str) -> str:
    """Bazel 7 prints each byte of UTF-8 as one character."""
    try:
        return name.encode("latin-1").decode()
    except UnicodeError:
        return name


def run_query(expression: str, *options: str) -> dict[str, ElementTree.Element]:
    """Returns the rules, package groups and files by label."""
    with tempfile.NamedTemporaryFile("w", encoding="utf-8") as file:
        print(expression, file=file, flush=True)
        command = ["bazel", "query", *sys.argv[1:], *QUERY_OPTIONS.split(), *options, f"--query_file={file.name}"]
        result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
    if result.returncode and not (result.returncode == PARTIAL_RESULT_STATUS and "--keep_going" in options):
        sys.exit(result.returncode)
    return {decode_name(element.attrib["name"]): element for element in ElementTree.fromstring(result.stdout)}


def list_attributes(element: ElementTree.Element, path: str, attribute: str) -> set[str]:
    return {decode_name(child.attrib[attribute]) for child in element.iterfind(path) if attribute in child.attrib}


def list_explicit_inputs(element: ElementTree.Element) -> set[str]:
    """Returns the inputs that a BUILD file names. A toolchain's implementation is no `rule-input`."""
    inputs = list_attributes(element, "rule-input", "name") & list_attributes(element, ".//label", "value")
    return inputs | list_attributes(element, "label[@name='toolchain']", "value")


def list_external_inputs(element: ElementTree.Element) -> set[str]:
    """Returns the inputs in other repositories, which may lead back to this one. Bazel's own implicit tools do not."""
    implicit_inputs = {label for label in list_attributes(element, "rule-input", "name") if not BUILTIN_LABEL.match(label)}
    return {label for label in list_explicit_inputs(element) | implicit_inputs if label.startswith("@")}


def read_text(path: str) -> str:
    return Path(path).read_text(encoding="utf-8", errors="replace") if Path(path).is_file() else ""


def find_labels(texts: Iterable[str]) -> set[str]:
    matches = (match for text in texts for match in MAIN_LABEL.findall(text))
    return {f"//{package}:{name or posixpath.basename(package)}" for package, name in matches}


def list_rc_files() -> set[str]:
    return find_reachable([".bazelrc"], lambda path: RC_IMPORT.findall(read_text(path)))


def list_options() -> list[str]:
    """Returns the text of the rc files, and this script's arguments."""
    return [*map(read_text, list_rc_files()), *sys.argv[1:]]


def list_configured_paths() -> set[str]:
    """Returns Bazel's wrapper script, and the words of options such as `--workspace_status_command` that may be paths."""
    words = (word for text in list_options() for word in re.findall(r"[\w./+-]+", text))
    return {"tools/bazel", *(posixpath.normpath(word).lstrip("/") for word in words)}


def list_configured_labels(nodes: dict[str, ElementTree.Element]) -> set[str]:
    """Returns the labels in options such as a `label_flag` or `--run_under`, and those that the aspects in options can use."""
    labels = find_labels(list_options())
    for aspect in [label for label in labels if label.endswith(STARLARK_SUFFIXES)]:
        labels |= find_own_labels(aspect)
        labels |= {label for label, node in nodes.items() if node.tag == "rule" and label.startswith(aspect.split(":")[0] + ":")}
    return labels


def convert_label_to_path(label: str) -> str:
    package, name = label.removeprefix("//").split(":", 1)
    return posixpath.join(package, name)


def is_global_file(path: str) -> bool:
    """Returns whether `path` can affect rules that do not list it. Such a file gets no owner."""
    return "/" not in path or path.endswith((*STARLARK_SUFFIXES, ".bazelrc", ".patch"))


def find_own_labels(label: str) -> set[str]:
    """Returns the labels in the Starlark file `label`, including those that are relative to its package."""
    text = read_text(convert_label_to_path(label))
    return find_labels([text]) | {label.split(":")[0] + name for name in RELATIVE_LABEL.findall(text)}


def list_repository_labels(*suffixes: str) -> set[str]:
    """Returns the labels in REPOSITORY_FILES, and transitively in the files with `suffixes` that those name."""
    roots = {f"//:{name}" for name in REPOSITORY_FILES}
    return find_reachable(roots, lambda label: find_own_labels(label) if label in roots or label.endswith(suffixes) else ()) - roots


def list_repository_inputs(external_nodes: dict[str, ElementTree.Element]) -> set[str]:
    """Returns the files of this tree that repository rules name, or that another repository holds as its own."""
    locations = (decode_name(node.attrib["location"]).rsplit(":", 2)[0] for node in external_nodes.values())
    paths = (Path(location).resolve() for location in locations)
    own_paths = {str(path.relative_to(Path.cwd())) for path in paths if path.is_relative_to(Path.cwd())}
    return own_paths | set(map(convert_label_to_path, list_repository_labels(INCLUDED_FILE_SUFFIX, *STARLARK_SUFFIXES)))


def list_loaded_files(nodes: dict[str, ElementTree.Element]) -> set[str]:
    """Returns the files of this tree that Bazel has loaded for the BUILD files among `nodes`, directly or not."""
    labels = {label for node in nodes.values() for label in list_attributes(node, "load", "name")}
    return {convert_label_to_path(label) for label in labels if label.startswith("//")}


def list_successors(label: str, nodes: dict[str, ElementTree.Element]) -> set[str]:
    """Returns the nodes whose edit can affect `label` directly."""
    node = nodes[label]
    package = label.split(":", 1)[0]
    labels = {f"{package}:BUILD", f"{package}:BUILD.bazel"} | list_attributes(node, ".", "generating-rule")
    # The BUILD file lists the package's default visibility.
    for path, attribute in (("rule-input", "name"), ("package-group", "name"), (".//label", "value")):
        labels |= list_attributes(node, path, attribute)
    if unknown_inputs := list_explicit_inputs(node) - nodes.keys():
        print(f"Every change affects {label}, because Bazel cannot load {min(unknown_inputs)}.", file=sys.stderr)
    return labels & nodes.keys() | ({UNKNOWN_INPUT} if unknown_inputs else set())


def list_graph_inputs(global_paths: set[str]) -> Inputs:
    """Any new or deleted file can match a glob."""
    files = {path for path in global_paths | list_rc_files() if Path(path).is_file()}
    return Inputs(contents=LOADED_FILE_PATTERNS | files, names={"**"})


def read_graph() -> tuple[list[dict[str, object]], Inputs | None]:
    """Returns the targets, and their inputs unless Bazel has failed to load one, which may be temporary."""
    nodes = run_query("//...:*")
    rules = {label for label, node in nodes.items() if node.tag in ("rule", "package-group")}
    external_inputs = {label for name in rules for label in list_external_inputs(nodes[name])}
    expression = "deps(set(" + " ".join(f'"{label}"' for label in sorted(external_inputs)) + "))"
    dependencies = run_query(expression, "--keep_going", "--noimplicit_deps") if external_inputs else {}
    external_nodes = {label: node for label, node in dependencies.items() if label.startswith("@")}
    global_paths = list_repository_inputs(external_nodes) | list_configured_paths() | list_loaded_files(nodes)
    configured_labels = (list_configured_labels(nodes) | list_repository_labels(INCLUDED_FILE_SUFFIX)) & nodes.keys()
    global_paths |= {convert_label_to_path(label) for label in configured_labels if nodes[label].tag == "source-file"}
    global_labels = configured_labels | {name for name in rules if nodes[name].get("class") in GLOBAL_RULE_CLASSES}

    nodes.update(external_nodes)
    successors = {label: list_successors(label, nodes) for label in nodes}
    names = rules | {UNKNOWN_INPUT}

    def find_inputs(labels: set[str]) -> set[str]:
        """Files and the rules of other repositories are no targets, so their inputs belong to the rules that use them."""
        return find_reachable(labels, lambda label: () if label in names else successors[label])

    global_rules = find_inputs(global_labels) & names
    targets: list[dict[str, object]] = []
    for name in sorted(rules):
        inputs = find_inputs(successors[name])
        sources = (label for label in inputs - names if label.startswith("//") and nodes[label].tag == "source-file")
        paths = set(map(convert_label_to_path, sources)) - global_paths
        targets.append({
            "name": name,
            "paths": sorted(path for path in paths if not is_global_file(path) and "*" not in path),
            "dependencies": sorted(inputs & names | global_rules),
        })
    if any(UNKNOWN_INPUT in labels for labels in successors.values()):
        targets.append({"name": UNKNOWN_INPUT, "paths": [], "dependencies": sorted(rules)})
        return targets, None
    return targets, list_graph_inputs(global_paths)


if __name__ == "__main__":
    print_graph(*read_graph())
