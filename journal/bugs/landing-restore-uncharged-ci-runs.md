# After a restore, the runs of a lost repository exceeded the budget

A model found it. A repository was connected after the backup. Its two runs continued beside two new ones, on a budget of two.

**Cause.** Only a restored queue adopts branches.

**Fix.** `LostRunCheck` reads the branches of each configured repository with a CI and without an adopting queue. The wait for the previous epoch lasts until those runs have ended or a queue has adopted them, and `ci_run_stuck` names the remedy. That also covers `mergeq recover`. Adding the queue again would have needed its name and settings, and charging the runs to another queue its driver.

**Cost.** No build starts meanwhile, also while that repository is unreachable. A restore into a directory without the repository's file cannot know of it.

**Tests.** `LostRunCheckTest`, `EpochTest.nothingIsFundedWhileRunsOfALostQueueAreOpen`.
