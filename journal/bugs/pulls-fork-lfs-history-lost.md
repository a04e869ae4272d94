# A fork's pull request landed without its LFS objects

A model found it as a tester, on Gitea 1.25.5.

**Cause.** The merge button copies LFS objects, and a push of git objects does not.

**Fix.** Before a fork's head is submitted, mergeq lists the pointers in all its new commits, and copies the missing objects through the LFS batch API. If the fork lacks one or is unreadable, the status says so. A mainline whose `.lfsconfig` names a URL needs no copy.

**Tests.** `CommitFilesTest`, `GiteaClientIT.lfsObjectOfAForkIsCopiedAndAMissingOneIsNamed`, `ReconcilerTest.forkIsNotQueuedWithoutItsLfsObjects`. The copy is untested on GitHub.

**Cost.** One more fetch for each fork's head. Objects of a pull request that then fails stay in the repository.
