# In a rolling upgrade, a change landed from a build of another tree

A model, as tester, found it. With a worker of release 0.5 and a leader of 0.4, a dependent was built without the reverted commits that the leader landed with its dependency.
A valid resubmission of a reverted branch also failed as `build_failed`.

**Cause.** The new worker restores nothing. The old leader checks only that the head of a build had the restored content.

**Fix.** `LegacyRestorer` repeats the old leader's decision for the dependencies of a build. Only an old leader sends the fields that it reads. The pass is marked, so a new leader builds
that head again. A head that fails without the commits that the old leader would restore fails as `merge_conflict`, as it does after a pass.

| Option | Result |
| --- | --- |
| Restore the head too | The old leader lands its wrong guesses, such as a renamed file, which the new worker's pass prevents |
| Report the build as lost, or the dependency as conflicting | Release 0.4 fails the dependent after 8 losses, or never builds it again |
| Pause landing during the upgrade | The manual promises that the queue keeps working |

**Cost.** The old guess stays in the worker for as long as upgrades from 0.3 and 0.4 are supported.

**Release 0.6** [upgrades these releases offline](../upgrade-from-0.5-only.md), so the restorer is gone. A worker gives up a build whose request has those fields, which
release 0.4 does not count against the change. A stored marked pass is still built again.

**Test.** `CheckoutContentTest.buildsThePayloadOfARelease05LeaderAndRefusesThatOfAnEarlierOne`.
