# The recipes dropped what they did not know

Found by models, as testers. With the npm recipe, a change broke the root package, and landed, because no script of the root ever ran.
This is the account of all bugs of the three recipes.

## Cause
Each recipe read some fields of the project's files, and dropped an edge that it could not place. A missing edge lands a breaking change.

## Fix
An unknown edge now widens the graph.

| Recipe | Change |
| --- | --- |
| npm | It follows the lockfile, which is npm's resolved model, through installed and `file:` packages, and into submodules. Every workspace has the root's dependencies. A root with scripts is a target that depends on all workspaces. One order for all builds drops the weakest edge of a cycle |
| Maven | It follows parents that are no modules, asks `help:effective-pom` about parents in a Maven repository, lets a property match any text on both sides, and reads coordinates and relative paths in settings. It selects the dependencies of its own graph. `*` needs no graph |
| Bazel | Every label of an attribute is an edge, as are default visibility and the labels of `.bazelrc`. A second query follows other repositories. An input that cannot be loaded depends on all rules. Names are decoded. A skipped name is printed |

| Option | Result |
| --- | --- |
| The npm root depends only on what it declares | Not built. npm links every workspace, so a root runner or application declares none |
| Always run `help:effective-pom` | Not built. It needs Maven and a plugin on every coordinator, and omits inactive profiles. It runs only if the repository lacks a parent |
| Every managed Maven module is a dependency | Not built. A root POM manages all modules, so all changes would conflict. A module that only a published artifact uses must be declared |
| One query of `deps(//...)` | Not built. It fetches the repositories of all implicit dependencies |

A second tester, a model, found three faults in the first version, all fixed: an image name such as `${a}:${b}` made a Maven module depend on all others; matching ids took 43 s for 800
modules; and ordering 100 npm workspaces that the root all lists took 9 s.

## Cost
With scripts in the root `package.json`, all changes conflict. Bazel's target command runs a second query and fetches the repositories that `BUILD` files name.
Maven's starts Maven if a parent is remote. The times were not measured.

## Tests
`RecipesIT` breaks each source file of two npm projects in turn, and checks the Maven graph. `BazelRecipeIT.findsEdgesThatAreNoRuleInputs` has the Bazel edges.
The successful path of `help:effective-pom` has no test in the project, because it needs the network.
