# A change that added a target failed in an outage

Found by a model, as tester. It failed after 5 s, although the mainline was already reported as broken.

**Cause.** The mainline lacks the new target, so its check ran nothing and passed. A check of an existing target likewise omitted a broken dependency that the change adds.

**Fix.** The request of a check also has the targets that its own reach through the edges of undecided changes (`AddedDependencies.createRequest`). A failure of one of those counts for the targets that reach it.
For a new target without dependencies, the analysis stores one existing target to build instead.

**A regression of the first fix.** A second reader showed that added targets can exceed the timeout together, so that a healthy mainline stayed `broken` and a defective change stayed held.
After a timeout a target now gets only one of its added dependencies, and after a second none, unless the change has timed out too. The check of a direct push gets none, because it reported a healthy target as broken,
unless an earlier build on its targets could use it as a baseline.

**Options that failed.** Adding the dependencies to the change's targets would make all new tests of one library conflict. A check of `*` may exceed the timeout.

**Cost.** Such checks are longer. The analysis has the field `substitute_target`, which release 0.4 ignores.

**Open.** A failure of an added target counts for the target that reaches it, so that one can be reported as broken although it passes on the mainline, and a defective change on it is held until the repair.
For a substitute, an unrelated breakage looks the same as an outage (`AddedDependenciesTest.checkOfANewTargetOmitsAnUnrelatedBrokenTarget` is expected to fail).
By reading, a change that hangs stays held if its target and one added dependency exceed the timeout together. Each alternative fails a valid change instead.

**Tests.** `AddedDependenciesTest`, `DiffAnalysisTest.onlyANewTargetWithoutDependenciesGetsASubstitute`.
