# A queue below its limit refused a submission

**Found by** the audit's scenario `limits`, which a model wrote: one of 1,742 refusals came with 59 of 60 changes pending.

**Cause.** The leader counted the submissions in flight, but not the verdicts that preceded them in the log.

**Fix.** `SubmissionAdmission` waits for the commands in flight, and counts again. It repeats that, up to eight times, while the refusal could rest on submissions that are not applied yet.

**Cost.** A refusal takes one more commit on a busy leader, and the other requests of its batch wait with it.

**Test.** `SubmissionAdmissionTest.refusalWaitsForAVerdictThatIsBeingCommitted`.
