# An edit of a Maven aggregator landed without a build of its modules

A model found it as a tester. A change moved a needed module into an inactive profile, and built only the empty aggregator.

**Cause.** A module had an edge to its parent, but none to the aggregator that puts it into the reactor.

**Fix.** An aggregator's files belong to every module that it lists, transitively. A build of an aggregator whose modules depend on a profile or a property runs the whole
reactor.

**Other options.** An edge to the aggregator would make all its modules conflict whenever one of its plugins names their files.

**Cost.** Such edits conflict with more changes, and build more.

**Test.** `RecipesIT.mavenModulesAreTargets`, `RecipeDifferentialIT`.
