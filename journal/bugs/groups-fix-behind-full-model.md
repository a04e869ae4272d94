# The fix of the mainline was never built behind 200 changes

Found by a model, as a tester. Neither the fix nor a change on another target was in any of 250 builds.

**Cause.** A change left the model only with its verdict, which those on a broken target do not get.

**Fix.** They leave a full model, and take turns. See [the policy](../progress-in-the-policy.md).

**Cost.** Such a change loses what the model knew of it.

**Test.** `OverloadProgressTest.fixOfTheMainlineIsBuiltBehindABacklogThatFillsTheModel`.
