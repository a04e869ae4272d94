# A change that added a target failed in an outage

Found by a model, as tester. It failed after 5 s, although the mainline was already reported as broken.

**Cause.** The mainline lacks the new target, so its check ran nothing and passed. A check of an existing target likewise omitted a broken dependency that the change adds.

**Fix.** The dependencies that a build's tree adds are among the possible causes of its failure, so they are checked too. A check of only new targets also builds an existing one.
[The first fix](review-pending-edge-breaks-healthy-target.md) extended the checks instead, and caused two regressions.

**Options that failed.** Adding the dependencies to the change's targets would make all new tests of one library conflict. A check of `*` may exceed the timeout.

**Tests.** `AddedDependenciesTest`, `DiffAnalysisTest.onlyANewTargetGetsSubstitutes`.
