# A cluster that replaced a deleted one could not take its fence

A model, as tester, found two regressions of [the end of automatic take-overs](ops-queue-add-takes-other-clusters-fence.md):

- On Gitea, the advised push was refused by the protection that `connect` had set up, and `connect` had reported no problem.
- The first `submit` hung (`ops-new-cluster-submit-hangs`), because the lander stopped before it had recorded the mainline's first commit.

**Fix.** `connect` warns of another cluster's fence, and `connect --take-over` releases it with the queue's own credentials. It is no unmet requirement, because a restore into a new directory connects first. The lander records the first commit, and only then stops. Submissions are accepted, and wait with the cause.

Restoring the exception for new clusters was rejected: `cluster up` with production's URL would again stop production.

**Cost.** `connect` lists and fetches the repository's fences.

**Test.** `FencedQueuesTest.newClusterAnswersSubmissionsAndWaitsForTheTakeoverOfItsPredecessorsFence`.
