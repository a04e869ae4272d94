# A new coordinator lacked the signing key

Found by a model, as tester. It landed nothing once it led. The same command deleted the comments under `peers`.

**Cause.** `add-coordinator` copied no subdirectory, and replaced each list whole.

**Fix.** It copies everything but data directories and logs, and a list keeps the nodes of its unchanged elements. A file outside the coordinator's directory is the operator's to copy, and a coordinator does not start without its key.

**Test.** `ClusterCommandTest.addedCoordinatorGetsSubdirectoriesAndCommentsButNoData`.
