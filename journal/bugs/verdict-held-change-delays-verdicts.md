# A held change delayed other verdicts until the repair

A second reader, a model, noted that the fix of [K4](verdict-k4-prerequisite-held-for-mainline.md) had weakened a promise: a defective change got no verdict while an earlier change on its target was held for the mainline.
The exception for a possible fix, in turn, failed a valid change that merges only after a held one.

**Cause.** The queue never tested whether the failing change needs the held ones.

**Fix.** They are retried together, and the failing change is built on its own targets with each combination of them (`PrerequisiteTrial`, `TrialMonitor`). If each fails twice, once on a worker that passes builds, the change fails.
A trial gives way as soon as a new change, which may be the fix, depends on the retried ones.

**Options that failed.**
- Not waiting for a change that was already held at the submission restores release 0.4's timing, and fails a valid change that needs it.
- One build with all held changes proves nothing if one is needed and another is defective. n changes take 2^n - 1 combinations, so the limit is two. A change that does not merge is tried with each one and each prefix of up to 32.
- Failing an unmergeable change after one retry failed a valid one in seed 99 of `LivenessTest`'s second test.

**Tests.** `HeldChangeTest`. `MainlineAttributionTest.checkOfAllTargetsBreaksOnlyTheTargetThatItNames` again requires the failure without a cancellation, though 45 minutes later than in release 0.4, which guessed. The new unit tests fail on 98e4f8d1.

**Cost.** Up to 12 builds for each retry of such a change. Under rules version 4, `FundConfirmation` has `prerequisites`.
