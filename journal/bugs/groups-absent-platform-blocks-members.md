# A stopped platform blocked changes that did not need it

Found by a model, as a tester. 19 to 25 of 25 such changes stayed pending, with every slot idle.

**Cause.** Nothing split a group of which one member needed a job without a worker.

**Fix.** That member is not groupable, and the waiting group is preempted. See [the policy](../progress-in-the-policy.md).

**Cost.** A platform that is absent only briefly costs the groups that waited for it.

**Test.** `RequiredJobsPlanningTest.platformThatStopsDuringAGroupBlocksOnlyItsOwnChanges`.
