#!/usr/bin/env python3
"""Prints a Maven reactor as a mergeq target graph, or builds the affected modules. A target's name is its module's directory."""

from __future__ import annotations

import functools
import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from xml.etree import ElementTree

from graph_inputs import Inputs, list_listed_directories
from maven_inputs import find_maven_inputs
from maven_paths import PROPERTY, expand_values, find_named_modules
from maven_results import MavenResults
from maven_tree import Tree, read_trees
from recipe import (
    Target,
    find_owner,
    find_reachable,
    is_in_submodule,
    list_file_locations,
    list_own_paths,
    report_error_locations,
    run_recipe,
    run_tool,
)

FAILED_PROJECT = re.compile(r"\[ERROR\] Failed to execute goal .*?on project ([^\s:]+):")
QUALIFIED_CLASS = re.compile(r"(?<![\w./])(?!javax?\.)((?:[a-z]\w*\.)+[A-Z]\w*)")
MISSING_CLASS = re.compile(r"symbol: +class (\w+)")
TEST_FRAME = re.compile(r"(?<![\w./])([A-Z]\w*)[.$][\w$]+:(\d+)")
OWN_DIRECTORY = re.compile(r"\$\{(project\.)?basedir\}")
COORDINATES = re.compile(r"[\w.${}-]+:([\w.${}-]+)(:[\w.${}-]*)*")
HTML_ENTITY = re.compile(rb"&(?!(amp|lt|gt|quot|apos);)\w+;")
MANAGED_DEPENDENCIES = ".//{*}dependencyManagement/{*}dependencies/{*}dependency"
ANY_ID = "${any}"
# With these, JaCoCo reads the coverage of other modules' tests.
COMBINED_COVERAGE_GOALS = {"report-aggregate", "merge"}
CORE_EXTENSIONS_FILE = Path(".mvn/extensions.xml")
# With this option, a build skips the tests of the modules that it needs only as dependencies, and so has fewer flakes and ends sooner.
# It is off because a module may need the output of those tests. See journal/bugs/maven-test-output-in-jar.md.
SKIP_OPTION = "--skip-dependency-tests"


@dataclass
class Module:
    """The POMs of one directory."""

    pom_files: list[Path] = field(default_factory=list)
    artifact_ids: set[str] = field(default_factory=set)
    referenced_ids: set[str] = field(default_factory=set)
    referenced_paths: set[Path] = field(default_factory=set)
    declared_dependencies: set[tuple[str, str]] = field(default_factory=set)
    has_remote_parent: bool = False


@functools.cache
def read_pom(path: Path) -> ElementTree.Element:
    # Maven accepts the entities of HTML.
    return ElementTree.fromstring(HTML_ENTITY.sub(b"_", path.read_bytes()).lstrip())


def get_text(element: ElementTree.Element, path: str = ".") -> str:
    return element.findtext(path, "").strip()


def resolve_path(pom_file: Path, text: str) -> Path:
    return Path(os.path.normpath(pom_file.parent / OWN_DIRECTORY.sub(".", text).replace("\\", "/")))


def resolve_pom(pom_file: Path, text: str) -> Path:
    path = resolve_path(pom_file, text)
    return path if path.is_file() else path / "pom.xml"


@functools.cache
def list_settings(project: ElementTree.Element) -> set[str]:
    return {get_text(element) for element in project.iterfind(".//{*}configuration//*")}


def list_coordinate_ids(settings: Iterable[str]) -> set[str]:
    """Returns the artifact ids of the `settings` that are coordinates."""
    ids = (coordinates[1] for coordinates in map(COORDINATES.fullmatch, settings) if coordinates)
    # Settings such as an image's name look alike, and an id that is only properties would match every module.
    return {artifact_id for artifact_id in ids if PROPERTY.sub("", artifact_id).strip(".-_")}


def list_referenced_ids(project: ElementTree.Element) -> set[str]:
    """Returns the artifact ids of the parent, dependencies, imports, plugins, extensions and plugin settings."""
    managed_ids = {
        dependency.find("{*}artifactId")
        for dependency in project.iterfind(MANAGED_DEPENDENCIES)
        if get_text(dependency, "{*}scope") != "import"
    }
    ignored_ids = managed_ids | set(project.iterfind(".//{*}exclusion/{*}artifactId"))
    ids = {get_text(element) for element in project.iterfind("*//{*}artifactId") if element not in ignored_ids}
    return ids | list_coordinate_ids(list_settings(project))


def get_coordinates(element: ElementTree.Element) -> tuple[str, str]:
    """Returns the group id and artifact id of a project or a dependency."""
    return get_text(element, "{*}groupId") or get_text(element, "{*}parent/{*}groupId"), get_text(element, "{*}artifactId")


def list_declared_dependencies(project: ElementTree.Element) -> set[tuple[str, str]]:
    scopes = [project, *project.iterfind("{*}profiles/{*}profile")]
    return {get_coordinates(element) for scope in scopes for element in scope.iterfind("{*}dependencies/{*}dependency")}


def can_be_equal(first_id: str, second_id: str) -> bool:
    """A property matches any text, because a missing dependency could break the mainline."""
    if "${" not in first_id and "${" not in second_id:
        return first_id == second_id
    first, second = sorted((PROPERTY.split(first_id), PROPERTY.split(second_id)), key=len)
    if len(first) == 1:
        return bool(re.fullmatch(".*".join(map(re.escape, second)), first[0]))
    prefixes, suffixes = sorted((first[0], second[0]), key=len), sorted((first[-1], second[-1]), key=len)
    return prefixes[1].startswith(prefixes[0]) and suffixes[1].endswith(suffixes[0])


@functools.cache
def list_listed_poms(name: str) -> set[str]:
    """Returns the existing modules that any profile of the POM `name` lists. A name with a property can denote any POM."""
    project = read_pom(Path(name))
    names: set[str] = set()
    for scope in [project, *project.iterfind("{*}profiles/{*}profile")]:
        for element in [*scope.iterfind("{*}modules/{*}module"), *scope.iterfind("{*}subprojects/{*}subproject")]:
            path = resolve_pom(Path(name), get_text(element))
            if PROPERTY.search(str(path)):
                names.update(str(other) for other in Path().rglob("pom.xml") if not {"src", "target"} & set(other.parts))
            elif path.is_file():
                names.add(str(path))
            elif is_in_submodule(path):
                sys.exit(f"module {path.parent} is in a git submodule, whose dependencies a target command cannot read")
    return names


@functools.cache
def list_pom_files() -> list[Path]:
    return sorted(map(Path, find_reachable(["pom.xml"], list_listed_poms)))


def list_aggregated_modules(name: str) -> set[str]:
    """Returns the module `name` and those that it lists, transitively."""
    pom_files = find_reachable(map(str, read_modules()[name].pom_files), list_listed_poms)
    return {str(Path(path).parent) for path in pom_files}


def selects_modules(name: str) -> bool:
    """Returns whether a profile or a property decides which modules the module `name` lists."""
    projects = map(read_pom, read_modules()[name].pom_files)
    return any(
        project.find(f"{{*}}profiles/{{*}}profile/{{*}}{tag}s") is not None
        or any(PROPERTY.search(get_text(element)) for element in project.iterfind(f"{{*}}{tag}s/{{*}}{tag}"))
        for project in projects
        for tag in ("module", "subproject")
    )


def find_parent(pom_file: Path) -> Path | None:
    """Returns the parent's file, if the repository has it."""
    parent = read_pom(pom_file).find("{*}parent")
    if parent is None:
        return None
    candidates = [resolve_pom(pom_file, parent.findtext("{*}relativePath", "..").strip()), *list_pom_files()]
    parent_id = get_text(parent, "{*}artifactId") or ANY_ID
    files = (path for path in candidates if path != pom_file and path.is_file())
    return next((path for path in files if can_be_equal(parent_id, get_text(read_pom(path), "{*}artifactId"))), None)


def list_lineage(pom_file: Path) -> list[Path]:
    """Returns `pom_file` and its ancestors in the repository, nearest first."""
    lineage = [pom_file]
    while (parent := find_parent(lineage[-1])) and parent not in lineage:
        lineage.append(parent)
    return lineage


@functools.cache
def read_modules() -> dict[str, Module]:
    """Returns the modules by directory. It runs no plugin and needs no network."""
    modules: dict[str, Module] = {}
    directories = {path.parent for path in list_pom_files()}
    for pom_file in list_pom_files():
        module = modules.setdefault(str(pom_file.parent), Module())
        module.pom_files.append(pom_file)
        module.artifact_ids.add(get_text(read_pom(pom_file), "{*}artifactId"))
        lineage = list_lineage(pom_file)
        projects = {path: read_pom(path) for path in lineage}
        module.referenced_paths |= find_named_modules(projects, directories)
        settings = {text for project in projects.values() for text in list_settings(project) if PROPERTY.search(text)}
        module.referenced_ids |= list_coordinate_ids(expand_values(settings, projects))
        for path in lineage:
            project = read_pom(path)
            module.declared_dependencies |= list_declared_dependencies(project)
            module.has_remote_parent |= project.find("{*}parent") is not None and find_parent(path) is None
            # A parent that is a module is a dependency, and has its own.
            if path == pom_file or path not in list_pom_files():
                module.referenced_ids |= list_referenced_ids(project)
                module.referenced_paths.add(path)
    return modules


@functools.cache
def find_modules(artifact_id: str) -> set[str]:
    return {name for name, module in read_modules().items() if any(can_be_equal(artifact_id, own) for own in module.artifact_ids)}


def list_path_dependencies(name: str) -> set[str]:
    """Returns the other modules that the module `name` refers to by a path."""
    directories = set(map(Path, read_modules()))
    return {find_owner(path, directories) for path in read_modules()[name].referenced_paths} - {".", name}


def list_dependencies(name: str) -> set[str]:
    return list_path_dependencies(name).union(*map(find_modules, read_modules()[name].referenced_ids)) - {name}


def get_maven_command() -> list[str]:
    return ["./mvnw" if os.access("mvnw", os.X_OK) else "mvn", "--batch-mode"]


def add_inherited_ids(arguments: list[str]) -> None:
    """Asks Maven what modules inherit from parents in a Maven repository. Without an answer, they depend on every module."""
    ids_by_module: dict[str, set[str]] = {}
    with tempfile.TemporaryDirectory() as directory:
        output = Path(directory, "effective-pom.xml")
        try:
            command = [*get_maven_command(), "--quiet", *arguments, "help:effective-pom", f"-Doutput={output}"]
            subprocess.run(command, stdout=sys.stderr, check=True)
            root = read_pom(output)
            for project in root.findall("{*}project") or [root]:
                for name in find_modules(get_text(project, "{*}artifactId")):
                    ids_by_module.setdefault(name, set()).update(list_referenced_ids(project))
        except (OSError, subprocess.CalledProcessError) as error:
            print(f"Modules with a parent outside the repository depend on all others, because Maven failed: {error}", file=sys.stderr)
    for name, module in read_modules().items():
        if module.has_remote_parent:
            module.referenced_ids |= ids_by_module.get(name, {ANY_ID})


@functools.cache
def is_module(coordinates: tuple[str, str]) -> bool:
    pom_files = (path for name in find_modules(coordinates[1]) for path in read_modules()[name].pom_files)
    return any(can_be_equal(coordinates[0], get_coordinates(read_pom(path))[0]) for path in pom_files)


def is_resolved(module: Module, trees: list[Tree]) -> bool:
    """Returns whether `trees` show all that `module` uses through a Maven repository, also in its inactive profiles."""
    remote_ids = {coordinates[1] for coordinates in module.declared_dependencies if not is_module(coordinates)}
    resolved_ids = {artifact_id for tree in trees for _, artifact_id in tree.dependencies}
    return (
        all(tree.is_complete for tree in trees)
        and (bool(trees) or not module.has_remote_parent)
        and all(any(can_be_equal(declared, resolved) for resolved in resolved_ids) for declared in remote_ids - resolved_ids)
    )


def list_profile_ids() -> list[str]:
    """Returns the profiles that add a module or a dependency."""
    profiles = (profile for path in list_pom_files() for profile in read_pom(path).iterfind("{*}profiles/{*}profile"))
    adding = (profile for profile in profiles if profile.findall("{*}modules") + profile.findall("{*}dependencies"))
    return sorted({get_text(profile, "{*}id") for profile in adding} - {""})


def add_transitive_ids(arguments: list[str]) -> None:
    """Adds the modules on which artifacts from a Maven repository depend. Without an answer, their users depend on every module."""
    modules = read_modules()
    trees_by_module: dict[str, list[Tree]] = {name: [] for name in modules}
    profile_ids = list_profile_ids()
    for profile_options in [[], ["--activate-profiles", ",".join(profile_ids)]] if profile_ids else [[]]:
        if not all(is_resolved(module, trees_by_module[name]) for name, module in modules.items()):
            for artifact_id, tree in read_trees(get_maven_command(), [*arguments, *profile_options]):
                for name in find_modules(artifact_id):
                    trees_by_module[name].append(tree)
    for name, module in modules.items():
        module.referenced_ids |= {pair[1] for tree in trees_by_module[name] for pair in tree.dependencies if is_module(pair)}
        if not is_resolved(module, trees_by_module[name]):
            print(f"Module {name} depends on all others, because Maven did not resolve all its dependencies.", file=sys.stderr)
            module.referenced_ids.add(ANY_ID)


def remove_skip_option(arguments: list[str]) -> list[str]:
    return [word for word in arguments if word != SKIP_OPTION]


def read_targets(arguments: list[str]) -> list[Target]:
    arguments = remove_skip_option(arguments)
    add_transitive_ids(arguments)
    if any(module.has_remote_parent for module in read_modules().values()):
        add_inherited_ids(arguments)
    directories = set(map(Path, read_modules()))
    paths_by_module: dict[str, set[str]] = {name: set() for name in read_modules()}
    for name in read_modules():
        own_paths = list_own_paths(Path(name), directories)
        # The files of an aggregator decide which of its modules are in the reactor. Those of the root affect all targets.
        for other in list_aggregated_modules(name) - {"."}:
            paths_by_module[other].update(own_paths)
    return [Target(name, sorted(paths), sorted(list_dependencies(name))) for name, paths in sorted(paths_by_module.items())]


def find_inputs() -> Inputs | None:
    """Follows `read_targets`. It returns None after a failure of Maven, which may be temporary."""
    modules = read_modules().values()
    pom_files = {path for pom_file in list_pom_files() for path in list_lineage(pom_file)}
    projects = [read_pom(path) for path in [*pom_files, CORE_EXTENSIONS_FILE] if path.is_file()]
    inputs = find_maven_inputs(projects, any(module.has_remote_parent for module in modules))
    if inputs is None or any(ANY_ID in module.referenced_ids for module in modules):
        return None
    # A module or a parent can be a file of any name, which may not exist yet, or have another artifact id.
    tags = ("module", "subproject", "relativePath")
    named_paths = {resolve_path(path, get_text(element)) for path in pom_files for tag in tags for element in read_pom(path).iterfind(f".//{{*}}{tag}")}
    inputs.contents |= {str(path) for path in pom_files | named_paths if not path.is_dir()}
    inputs.names |= list_listed_directories(set(map(Path, read_modules())))
    return inputs


def list_error_locations(line: str) -> list[str]:
    """Returns the source lines that an error of javac or Surefire names, and the files of the classes that it mentions."""
    classes = QUALIFIED_CLASS.findall(line) + MISSING_CLASS.findall(line)
    test_frames = [f"{name}.java:{number}" for name, number in TEST_FRAME.findall(line)]
    return list_file_locations(line) + test_frames + [name.replace(".", "/") + ".java" for name in classes]


def find_cache_version() -> str:
    """Returns the version of Maven's build cache extension, or an empty string if the project does not declare it."""
    projects = [read_pom(path) for path in (CORE_EXTENSIONS_FILE, Path("pom.xml")) if path.is_file()]
    extensions = (extension for project in projects for extension in project.iterfind(".//{*}extension"))
    versions = {get_text(extension, "{*}artifactId"): get_text(extension, "{*}version") for extension in extensions}
    return versions.get("maven-build-cache-extension", "")


def list_untested_modules(names: list[str]) -> set[str]:
    """Returns the modules whose tests a build of `names` does not need. Those of an aggregator can check the modules below it."""
    goals = {get_text(goal) for path in list_pom_files() for goal in read_pom(path).iterfind(".//{*}goal")}
    # The build cache restores a tested dependency, and saves nothing once a build has skipped tests.
    if goals & COMBINED_COVERAGE_GOALS or find_cache_version():
        return set()
    tested_names = {name for name in read_modules() if any(Path(other).is_relative_to(name) for other in names)}
    # A path can name a file that a test writes, such as an API's specification.
    return set(read_modules()).difference(tested_names, *map(list_path_dependencies, find_reachable(tested_names, list_dependencies)))


def build_targets(names: list[str] | None, arguments: list[str]) -> int:
    skips_tests = SKIP_OPTION in arguments
    arguments = remove_skip_option(arguments)
    # Only Maven knows the reactor that results from an edit of such a module, or of anything that it depends on.
    if names is not None and any(map(selects_modules, names)):
        names = None
    selection = []
    aggregators: set[str] = set()
    if names is not None and len(find_reachable(names, list_dependencies)) < len(read_modules()):
        add_transitive_ids(arguments)
        # A plugin of an aggregator can check the files of the modules below it.
        aggregators = {name for name in read_modules() if any(Path(other).is_relative_to(name) for other in names)}
        aggregators -= find_reachable(names, list_dependencies)
        # --also-make ignores the modules that a plugin's settings name, or that an artifact from a Maven repository uses.
        if len(required := find_reachable([*names, *aggregators], list_dependencies)) < len(read_modules()):
            pom_files = sorted(str(path) for name in required for path in read_modules()[name].pom_files)
            selection = ["--projects", ",".join(f"./{path}" for path in pom_files), "--also-make"]
    tested_names = set(read_modules() if names is None else names)
    has_inactive_module = False
    failed_ids: set[str] = set()

    def scan_line(line: str) -> list[str]:
        nonlocal has_inactive_module
        # Maven refuses the name of a module that belongs to an inactive profile.
        has_inactive_module |= "Could not find the selected project in the reactor" in line
        results.scan_line(line)
        failed_ids.update(FAILED_PROJECT.findall(line))
        return list_error_locations(line) if "[ERROR]" in line else []

    with tempfile.TemporaryDirectory() as directory:
        results = MavenResults(Path(directory), set(read_modules()), aggregators if selection else set())
        untested_names = list_untested_modules(names) if names is not None and skips_tests else set()
        extension_options = results.prepare_extension(get_maven_command(), arguments, untested_names, find_cache_version())
        command = [*get_maven_command(), "--fail-at-end", *extension_options, *selection, *arguments, "verify"]
        status, locations = run_tool(command, ".", scan_line, results.read_events)
        # Without the extension, only the output names the failed modules.
        for name in [] if results.failed_names or not status else sorted(set().union(*map(find_modules, failed_ids))):
            results.add_failure(name)
        results.check_excused_modules()
        results.report_passes(tested_names)
    # A build of the whole reactor with all tests is the ground truth, so it needs no account.
    unaccounted_names = results.list_unaccounted_modules(tested_names) if selection or untested_names else set()
    if unaccounted_names and not status and not results.failed_names:
        print(f"Building all modules, because Maven did not report a complete build of: {', '.join(sorted(unaccounted_names))}", flush=True)
        return build_targets(None, arguments)
    # An aggregator may use the output of a module that was not selected, and a module that of its own tests.
    if (selection and has_inactive_module) or (results.failed_names and results.failed_names <= results.incomplete_names):
        return build_targets(None, arguments)
    if results.failed_names:
        print(f"These modules failed: {', '.join(sorted(results.failed_names))}")
    if status or results.failed_names:
        report_error_locations(locations)
        return status or 1
    return 0


if __name__ == "__main__":
    run_recipe(read_targets, read_modules, build_targets, find_inputs)
