# A submission followed another cluster's mainline

A model that reviewed two fixes of this release found that they did not combine. A submission recorded the tip of a repository that
the lander had refused, and a change could then land there.

**Cause.** Submissions [record a direct push](git-branch-on-direct-push-conflicts.md), but only the lander checked the fence's owner.

**Fix.** `MainlineRecorder` does that check for both callers.

**Test.** `FenceGuardTest.submissionDoesNotFollowMainlineOfAnotherCluster`.
