"""Lists the files besides the modules' POMs that Maven may read while it resolves dependencies."""

from __future__ import annotations

import re
from pathlib import Path
from xml.etree import ElementTree

from graph_inputs import Inputs, list_named_files

# Any other extension can add dependencies from any file, as Tycho and maven-tiles do.
EXTENSIONS_WITHOUT_INPUTS = re.compile(
    r"wagon-.*|(os|spring-boot|nexus-staging|central-publishing|bnd)-maven-plugin|maven-bundle-plugin|maven-build-cache-extension"
    r"|(develocity|gradle-enterprise|common-custom-user-data)-maven-extension"
)
# The last three can belong to a Maven repository inside this one.
CONTENT_PATTERNS = {"**/pom.xml", "**/.mvn/**", "mvnw", "**/*.pom", "**/*.jar", "**/maven-metadata*.xml"}
EXISTENCE_TESTS = (".//{*}activation/{*}file/*", ".//{*}systemPath")


def list_extension_ids(projects: list[ElementTree.Element]) -> set[str]:
    plugins = (plugin for project in projects for plugin in project.iterfind(".//{*}plugin"))
    elements = [plugin for plugin in plugins if plugin.findtext("{*}extensions", "false").strip() != "false"]
    elements += [extension for project in projects for extension in project.iterfind(".//{*}extension[{*}artifactId]")]
    return {element.findtext("{*}artifactId", "").strip() for element in elements}


def convert_tested_path(text: str) -> str:
    """Returns a pattern for the path `text`, whose base is unknown."""
    name = re.split(r"[/\\]", text.strip().rstrip("/\\"))[-1]
    return "**" if "$" in name or name in ("", ".", "..") else f"**/{name}"


def find_maven_inputs(projects: list[ElementTree.Element], has_remote_parent: bool) -> Inputs | None:
    """Returns None if Maven may read any file. `projects` are the POMs and the file of the core extensions."""
    if not all(map(EXTENSIONS_WITHOUT_INPUTS.fullmatch, list_extension_ids(projects))):
        return None
    tested_paths = {element.text or "" for project in projects for path in EXISTENCE_TESTS for element in project.iterfind(path)}
    # Any file can activate a profile of a parent from a Maven repository, or a profile with a condition of Maven 4.
    tests_any_path = has_remote_parent or any(project.find(".//{*}activation/{*}condition") is not None for project in projects)
    return Inputs(
        contents=CONTENT_PATTERNS | list_named_files(Path(".mvn").glob("*.config")),
        names={"**"} if tests_any_path else set(map(convert_tested_path, tested_paths)),
    )
