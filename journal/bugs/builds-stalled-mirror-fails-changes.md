# A mirror that lagged failed valid changes

Found by a model, as tester. With the replication of the workers' mirror stopped, a valid change failed as `builds_lost` after 17 minutes, and no problem showed.

**Cause.** A worker took `not our ref` for a property of the change. Checks passed, because the mirror had the mainline.

**Fix.** The worker gives such a build up, which never counts. Only the leader, which reads the primary, decides about a commit that is gone.

The worker's heartbeat carries the problem. A field of the report would have shown it only after the 2 minutes of retries, and would have been stored for nothing.
A passed check does not clear it; only a fetch for the same change does, or a minute without a failed one.

**Submodules.** A relative URL resolves against the mirror, so the same lag failed a change at once, as `does not have commit`. That is also a common real defect, so it must still fail.

| Option | Problem |
| --- | --- |
| Retry for some minutes, and then fail | A longer lag still fails a valid change |
| Compare the worker's URL with the primary's | They also differ by protocol or alias |
| The coordinator corrects the report | The worker's activity log would disagree with the queue, and a CI job reports only once |
| The worker asks a coordinator, which fetches that one commit from beside the primary | Chosen. It accepts only relative URLs, so a worker cannot make it call another host |

**Tags.** With 100 tags or more, a worker reused a listing for every change that had been submitted before it, also after the mirror had caught up. A listing now covers only the submissions up to the newest one
whose commits the mirror had at that time. `CheckoutContentTest.listingOfALaggingMirrorIsNotReusedForALaterSubmission` shows it.

Newer tags and Git LFS objects have [their own account](lagging-mirror-lacks-tag-or-lfs.md).

**Tests.** `CommandBuildExecutorTest.commitThatALaggingMirrorLacksIsAProblemOfTheWorker`, which replaces `buildOfACommitThatTheRemoteLacksIsLost`, and
`CheckoutContentTest.submoduleCommitThatOnlyTheWorkersMirrorLacksDoesNotCountAgainstTheChange`.
