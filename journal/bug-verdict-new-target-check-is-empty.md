# A change that added a target failed in an outage

Found by a model, as tester. It failed after 5 s, although the mainline was already reported as broken.

**Cause.** The mainline lacks the new target, so its check ran nothing and passed. A check of an existing target likewise omitted a broken dependency that the change adds.

**Fix.** The request of a check also has the targets that its own reach through the edges of undecided changes (`AddedDependencies.createRequest`). A failure of one of those counts for the targets that reach it.
For a new target without dependencies, the analysis stores one existing target to build instead.

**A regression of the first fix.** A second reader showed that added targets can exceed the timeout together, so that a healthy mainline stayed `broken` and a defective change stayed held.
After a timeout a target now gets only one of its added dependencies, and after a second none, unless the change has timed out too. The check of a direct push gets none, because it reported a healthy target as broken.

**Options that failed.** Adding the dependencies to the change's targets would make all new tests of one library conflict. A check of `*` may exceed the timeout.

**Cost.** Such checks are longer. A defective change that adds a dependency on a broken target, or whose substitute is broken, is held until the repair, because that looks like an outage. The analysis has the field `substitute_target`, which release 0.4 ignores.

**Tests.** `AddedDependenciesTest`, `DiffAnalysisTest.onlyANewTargetWithoutDependenciesGetsASubstitute`.
