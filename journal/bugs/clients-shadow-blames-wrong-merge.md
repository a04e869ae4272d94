# Shadow mode rejected a pull request for an earlier merge's defect

A model found both cases as a tester, on Gitea 1.25.5.

**Cause.** `MergeHistory` guessed which commits belong to a pull request. It took the first parent of every merged commit for the former mainline, but after a fast-forward of an updated branch that is the second.
It also took any earlier commit whose subject began like one of the pull request's for a rebased one, even before a squash.

**Fix.** The host's list of the pull request's commits decides. A merge in that list follows the parent that is not in it. A rebased commit must have the same first line and author time as one in the list,
and the last commit must have such an author time, which a squash lacks.

A model that reviewed the first version found two faults. If the merge follows the update at once, Gitea's list also has the mainline's commits, so the search for an earlier merge now decides between two listed parents.
A direct push before such a merge still counts as part of it. And an author time with an offset beyond 18 hours stopped shadow mode.

**Tests.** `MergedPullRequestTest`, `MergeHistoryTest.fastForwardOfAnUpdatedBranchFollowsTheFormerTip`, `MergeHistoryTest.directPushWithASimilarSubjectIsNoPartOfAPullRequest`.

**Cost.** A further request for some merge commits.
