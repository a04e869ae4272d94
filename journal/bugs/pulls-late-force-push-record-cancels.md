# The late record of a force-push cancelled a change

`audit/run --scenario pull-requests` found it: a change was cancelled although nobody had asked for that. Its pull request entered the queue again and landed, but a stacked child would have failed.

**Cause.** The author force-pushed, and the pull request was approved, labelled and queued before Gitea recorded that push. The record then looked like a force-push after the submission.

**Fix.** While Gitea's latest recorded push does not end at the head, the submission waits, for up to 15 s. The checker is unchanged. A record that is later still has the old effect.

**Test:** `ReconcilerTest.lateRecordOfAnEarlierForcePushCancelsNoChange`.

**Cost.** A pull request that qualifies right after a push waits for Gitea's record, and for 15 s if that is lost.
