"""Finds the modules that the settings of a POM name by a path, such as shared sources or resources. In doubt, it names more."""

from __future__ import annotations

import fnmatch
import functools
import itertools
import os
import re
from collections.abc import Iterable, Iterator
from pathlib import Path
from xml.etree import ElementTree

from recipe import find_owner

PROPERTY = re.compile(r"\$\{[^}]*\}")
# Stands for the repository's root in an expanded value. XML text cannot contain it.
ROOT = "\0"
ROOT_PROPERTIES = (
    "maven.multiModuleProjectDirectory",
    "project.rootDirectory",
    "session.executionRootDirectory",
    "session.rootDirectory",
    "session.topDirectory",
    "user.dir",
)
OWN_SUBDIRECTORIES = {
    "project.baseUri": "",
    "project.build.directory": "target",
    "project.build.outputDirectory": "target/classes",
    "project.build.testOutputDirectory": "target/test-classes",
    "project.build.sourceDirectory": "src/main/java",
    "project.build.testSourceDirectory": "src/test/java",
}
# Their paths are handled as modules and parents, or are no paths in the repository.
IGNORED_TAGS = ("}module", "}subproject", "}relativePath", "}name", "}description", "}connection", "}developerConnection")
# These pass a directory to a test or program, and are no base of a pattern.
PROCESS_TAGS = ("systemPropertyVariables", "systemProperties", "environmentVariables", "argLine", "workingDirectory")
SEPARATOR = re.compile(r"""[\s,;:="']+""")
UNKNOWN_BASE = re.compile(r"\$\{[^}]*\}/")
MAX_EXPANSION_COUNT = 100


@functools.cache
def list_path_values(project: ElementTree.Element) -> set[str]:
    """Returns the texts and attribute values that may contain a path."""
    elements = [element for element in project.iter() if not f"}}{element.tag}".endswith(IGNORED_TAGS)]
    values = (value.replace("\\", "/") for element in elements for value in (element.text or "", *element.attrib.values()))
    return {value.strip() for value in values if "/" in value}


@functools.cache
def list_properties(project: ElementTree.Element) -> list[tuple[str, str]]:
    """Returns the names and values of the properties, including those of every profile."""
    elements = project.iterfind(".//{*}properties/*")
    return [(element.tag.rpartition("}")[2], (element.text or "").strip().replace("\\", "/")) for element in elements]


def index_properties(lineage: dict[Path, ElementTree.Element]) -> dict[str, set[str]]:
    """Returns every value that a property has in a POM of `lineage`, because a profile may select any."""
    directories = [f"{ROOT}/{path.parent}" for path in lineage]
    values = {name: {ROOT} for name in ROOT_PROPERTIES}
    values |= {name: {f"{directories[0]}/{path}"} for name, path in OWN_SUBDIRECTORIES.items()}
    for depth, directory in enumerate(directories):
        values |= {f"{prefix}{'parent.' * depth}basedir": {directory} for prefix in ("", "project.", "pom.")}
    artifact_id = next(iter(lineage.values())).findtext("{*}artifactId", "").strip()
    values |= {f"{prefix}artifactId": {artifact_id} for prefix in ("", "project.", "pom.")}
    for name, value in itertools.chain.from_iterable(map(list_properties, lineage.values())):
        values.setdefault(name, set()).add(value)
    return values


def expand_properties(text: str, properties: dict[str, set[str]], expanded_names: frozenset[str] = frozenset()) -> Iterator[str]:
    """Returns the values that `text` can have. An unknown or recursive property stays."""
    match = PROPERTY.search(text)
    if match is None:
        yield text
        return
    name = match[0][2:-1]
    definitions = sorted(() if name in expanded_names else properties.get(name, ()))
    values = (value for item in definitions for value in expand_properties(item, properties, expanded_names | {name}))
    for value in values if definitions else [match[0]]:
        for suffix in expand_properties(text[match.end() :], properties, expanded_names):
            yield text[: match.start()] + value + suffix


def expand_values(values: Iterable[str], lineage: dict[Path, ElementTree.Element]) -> Iterator[str]:
    """Yields what `values` can be in the first POM of `lineage`. A value with too many expansions is also yielded unchanged."""
    properties = index_properties(lineage)
    for value in values:
        expansions = list(itertools.islice(expand_properties(value, properties), MAX_EXPANSION_COUNT + 1))
        yield from expansions if len(expansions) <= MAX_EXPANSION_COUNT else [*expansions, value]


def list_paths(word: str, directory: Path) -> Iterable[Path]:
    """Returns what `word` can denote in the module `directory`, relative to the root."""
    if ROOT in word:
        return [Path("." + word.rpartition(ROOT)[2])]
    if parent_path := re.match(r"(-\w)?((\./)*\.\./.*)", word):
        return [directory / parent_path[2]]
    if word.startswith("//"):
        # The rest of a URL with a host.
        return []
    # The base may be another setting, or a property that a plugin defines. A wildcard would then match every module.
    literal_path = re.split(r"[*?$]", UNKNOWN_BASE.split(word)[-1])[0]
    return [base / literal_path for base in (directory, *directory.parents)] if "/" in word else []


def match_modules(path: Path, directory: Path, module_directories: set[Path]) -> set[Path]:
    """Returns the modules that contain `path` or lie below it. A path that is only a base of `directory` names none."""
    parts = Path(PROPERTY.sub("*", os.path.normpath(path))).parts
    literal_path = Path(*itertools.takewhile(lambda part: "*" not in part, parts))
    owner = {Path(find_owner(literal_path, module_directories))}
    if literal_path.is_relative_to(directory):
        return owner
    if directory.is_relative_to(Path(*parts)):
        return set()
    patterns = list(itertools.takewhile(lambda part: "**" not in part, parts))
    return owner | {other for other in module_directories if all(map(fnmatch.fnmatchcase, other.parts, patterns)) and other not in directory.parents}


@functools.cache
def list_file_sets(project: ElementTree.Element) -> list[tuple[set[str], set[str]]]:
    """Returns the values and the patterns of each resource or plugin configuration that includes a pattern with a leading wildcard."""
    file_sets = []
    for scope in (element for tag in ("configuration", "resource", "testResource") for element in project.iterfind(f".//{{*}}{tag}")):
        ignored = {element for tag in PROCESS_TAGS for setting in scope.iterfind(f".//{{*}}{tag}") for element in setting.iter()}
        items = (item for element in set(scope.iter()) - ignored for item in [(element.tag, element.text or ""), *element.attrib.items()])
        words = {word for name, value in items if "exclude" not in name.lower() for word in SEPARATOR.split(value.replace("\\", "/"))}
        if patterns := {word for word in words if "/" in word and re.search(r"[*?]", word.split("/")[0])}:
            file_sets.append((words - patterns, patterns))
    return file_sets


def list_pattern_paths(project: ElementTree.Element, directory: Path, properties: dict[str, set[str]]) -> Iterator[Path]:
    """Returns the patterns that start in a parent of `directory`, because a setting beside them names that parent."""
    for values, patterns in list_file_sets(project):
        words = (word for value in values for word in itertools.islice(expand_properties(value, properties), MAX_EXPANSION_COUNT))
        paths = (path for word in words if ROOT in word or word.startswith(("..", "./..")) for path in list_paths(f"{word}/", directory))
        for base in {Path(os.path.normpath(path)) for path in paths} & set(directory.parents):
            yield from (base / pattern.replace("?", "*") for pattern in patterns)


def find_named_modules(lineage: dict[Path, ElementTree.Element], module_directories: set[Path]) -> set[Path]:
    """Returns the directories of the modules that the first POM of `lineage` names, itself or through its ancestors."""
    directory = next(iter(lineage)).parent
    properties = index_properties(lineage)
    values = set().union(*map(list_path_values, lineage.values()))
    words = {word for text in expand_values(values, lineage) for word in SEPARATOR.split(text)}
    top_names = {other.parts[0] for other in module_directories if other.parts}
    paths = {Path(os.path.normpath(path)) for word in words for path in list_paths(word, directory)}
    paths.update(path for project in lineage.values() for path in list_pattern_paths(project, directory, properties))
    # Most paths lie in no module, and need no search.
    candidates = (path for path in paths if path.parts and (path.parts[0] in top_names or re.search(r"[*$]", path.parts[0])))
    return {other for path in candidates for other in match_modules(path, directory, module_directories)}
