# A module that only a remote artifact uses was missed

A model, as tester, suspected it. If `app` uses an artifact from a Maven repository, and that artifact depends on the module `money`, Maven gives `app` the module.
No POM of the repository shows that edge, so a change of `money` did not build `app`, and a build of `app` used a deployed `money`.

**Fix.** If a module has a dependency or parent that is no module, the recipe runs `dependency:tree`, for the graph and for the selection of a build. If a module
or a declared dependency is missing from the output, it runs once more with the profiles that add any. A module that is still unresolved depends on all others.
So does one with an unreadable POM in its tree, for which Maven only warns.

| Option | Problem |
| --- | --- |
| Only managed modules of another organization's group affect the users of remote artifacts | It was the first fix, and missed the project's own group |
| Every managed module does | By reasoning, all changes of a typical project would conflict |
| The short name `dependency:tree` | Maven 3.8 selects version 2.8, which needs the modules to be built |

**Test.** `RecipesIT.mavenModuleAffectsTheUsersOfARemoteArtifactThatDependsOnIt`, which replaces an expected failure.

**Cost.** Coordinators need Maven and its repositories, or the changes of a project with any remote dependency all conflict. Each run of the target command, and each build of a part of the
modules, starts Maven once or twice more. On this project's POMs, with a warm cache, the target command took 6 s of processor time.
The dependencies of a remote plugin are not resolved. They are not managed, so they reach a module only by naming its exact version. The manual says to declare such a module.
