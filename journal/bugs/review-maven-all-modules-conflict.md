# Independent Maven modules all conflicted

Found by a model, as the second reader of the [fix for paths](clients-maven-path-in-property-missed.md), which caused it. Nothing landed wrongly.

`${project.artifactId}` in a path was unknown, and so matched every module. It now has the module's value, and a URL with a host names no module.
The recipe also guessed from group ids which modules a remote artifact may use. It now [asks Maven](builds-maven-remote-artifact-hides-module.md).

Test: `RecipesIT.mavenGraphHasAModuleThatASettingNames`. The group was checked only with the reader's script.
