# The Maven recipe missed a module that a path names through a property

Found by a model, as a tester. `app` read sources as `${main.basedir}/money/src/shared`. A change of `money` that broke `app` landed on the target `money` alone.

## Cause
The recipe recognized only a value that began with `../` or with one of a few properties, and dropped every other.

## Fix
`recipes/maven_paths.py` expands the properties of the POM and its ancestors, with every profile's value, and examines each word of each text and attribute. A path whose
base is unknown is tried from the module and from each directory above it. A directory or a wildcard names every module that it can match.
Maven's effective POM was not used: it needs the plugins' repository on the coordinators, covers only active profiles, and lacks properties that plugins define.

## Cost
A relative path such as `api/schema.yaml` makes its module depend on a sibling module `api`, even if it means a directory of its own. The graph of this repository is unchanged.

Test: `RecipesIT.mavenGraphHasAModuleThatASettingNames`.
