# Independent Maven modules all conflicted

Found by a model, as the second reader of the [fix for paths](bug-clients-maven-path-in-property-missed.md), which caused it. Nothing landed wrongly.

`${project.artifactId}` in a path was unknown, and so matched every module. It now has the module's value, and a URL with a host names no module. A group that extends
the root's group of one component no longer counts as another organization's.

Test: `RecipesIT.mavenGraphHasAModuleThatASettingNamesByItsPath`. The group was checked only with the reader's script.
