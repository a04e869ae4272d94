# After a remote's failover, an accepted change blocked the queue and failed

Found by a model, as tester.

**Cause.** Nothing pushed a lost pin again, and both the workers and the lander took the missing commit for the change's fault.

**Fix.** The leader compares the pins with the undecided changes every 10 s, with or without events. Only the coordinator that accepted a change may have its commit, so
the followers try too while the leader reports `commit_missing`. They do not list the pins otherwise, because 50,000 of them would be listed by every coordinator.

| If no coordinator has the commit | Outcome |
| --- | --- |
| Fail the change | Rejected. The primary, a stopped follower or the author may still bring it back |
| Only name it | Rejected. It blocks its dependents until somebody acts |
| Requeue it | Rejected. A requeued change returns with each landing |
| Hold it after four rounds | Chosen. On real processes a conflicting change landed after 39 s, and the held one 10 s after its branch was pushed again |

A restored change whose pin was deleted after the backup still fails, because it had ended. That check ran for every new leader of a cluster that was ever restored; it now covers only the changes of the epoch's start.

**Tests.** `BranchServiceTest.coordinatorThatHasCommitPushesLostPin`, `FailureIsolationTest.failsNoChangeWhoseCommitLacksAResource`.

**Cost.** While changes are pending, an otherwise idle leader fetches and lists the pins every 10 s. A pin that a mirror push deleted returns with its history.
