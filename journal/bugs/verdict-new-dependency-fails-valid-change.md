# A change that added a dependency failed while its prerequisite was pending

Found by a model, as tester. `library` added a function to `lib`. `caller` made `app` depend on `lib`, and failed on `app` in builds without `library`.

**Cause.** A failure on a named target counts against the head if no dependency lists that target. The targets of `library` were fixed before the new edge, so they lack `app`.
The same holds for a change behind `caller`, for a held `library`, and for a defective one.

**Fix.** The coordinator removes the named targets from such a report before it is logged (`AddedDependencies.correctReport`). It does so if a change in the tree adds a dependency and affects a named target,
and an earlier conflicting change that does not list that target is undecided, or the build is contradicted. The failure then counts only for its whole path, in every rule and in the planner.

**Options that failed.** A flag on the change would need a special case in each of five rules. Removing the names from every build with a new edge would delay the verdicts on most busy queues.

**Cost.** The verdict on such a failure waits for the change's dependencies. A coordinator of release 0.4 does not remove the names.

**Test.** `AddedDependenciesTest`.
