# A diverged replica served wrong state

Known from [rules-version.md](../rules-version.md). Replicas compared digests only every 30 s, and served meanwhile.

**Why one replay of 600 differed.** At a landing, release 0.3 evaluates every dependent that its `OmissionIndex` lists. The index has surplus entries, which depend on when that process loaded its snapshot.
A surplus evaluation has an effect only on a change that still has dependencies and at least eight conclusive builds, and whose failure has become due, confirmed or void since its last evaluation (`awaitsEvaluation`). No function of the stored state equals that index, so a replica can only know that it may differ.

**Fix.** `StateVerification` withholds readiness, reads, the results of writes and event streams until a majority has the same digest at a later entry. That applies after each start from rules version 4 on,
and after a landing under version 2 beside such a change. Two `AdvanceTime` commands in one entry request a digest, so the check takes one commit and needs no new format. Older releases answer only at the next 30 s interval,
which is why an ordinary start beside them does not wait.

My first condition required only the eight builds. A second reader showed that this is usual under speculation, so that an upgraded leader beside release 0.3 held all writes for up to 30 s, repeatedly.

**Tests.** `RestartedReplicaTest`, `StateVerificationTest`.

**What remains.** A single coordinator has nobody to compare with, and a majority can replay that landing alike but unlike release 0.3. The deferred failure of that change is then evaluated at its next event instead.
No fix exists: [two logs of release 0.3](../rules-version.md#the-one-exception-under-version-2) give equal snapshots and different results. A refusal to start would have no remedy, because release 0.3 replays from the same snapshot.
Expected failure: `StateVerificationTest.landingEvaluatesAHeadWhoseProbeWasRefutedEarlier`. It sets the stale deferral directly. The same steps on the classes of fa504c3 end that deferral.

**Cost.** One entry per start, and a restarted coordinator is ready one commit later. If it differs from its only live peer, it serves nothing until a third decides.

**Release 0.6** answers nothing below rules version 4, so every start compares a digest that follows all entries of earlier releases. The detection of the ambiguous landing is gone.
