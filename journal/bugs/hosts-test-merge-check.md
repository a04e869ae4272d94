# A failed check of the test merge commit was ignored

A model found it as a tester, against a mock of GitHub. No real GitHub was available.

**Cause.** Only the head's checks were read.

**Fix.** The checks of `potentialMergeCommit` count too, unless that commit was made from another head. A required check may be on either commit, and all its runs must pass. **Test:** `GitHubClientIT.checksOfTheTestMergeCommitCountUnlessItLagsAPush`.

**Cost.** Two more connections for each pull request, if checks are required.
