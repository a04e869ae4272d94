# A short outage of one target fails a valid change (open)

A model listed it from the rules of [failure attribution](../failure-attribution.md). On a busy queue, a target is down for 30 s, in which the builds of a change and of its dependent start. Both fail, the later check
passes, and the change fails.

**Cause.** If other builds pass around a failure, a second failure counts although it was funded before the check. Those passes show that the farm worked, but not that the failed target did.

## Tried

Both were measured on `mixed`, seeds 1 to 6, whose p99 was 55.3 minutes with 3 false rejections in 31,566 changes.

| Rule | p99 | False rejections |
| --- | --- | --- |
| A failure that names targets needs a second one that was funded after the check ([patch](short-outage-fails-valid-change.patch)) | 60.0, +8.5% (2.2) | 5 |
| The check must be funded before the later failure ends | 59.0, +6.8% (2.7) | 3 |

On `peak` with one-slot workers, the first rule costs 10% (standard error 3, 9 seeds), which is most of what [the quorum](../worker-quorum.md) gains. A variant that still counts a dependent's failure after the check cost 11% there, and 4% on `mixed`.
Not tried: checks in advance every minute, and hedges that wait for one.

The first rule removes the case above, and any other single outage whose failures name their target. The second still fails a change for an outage that ends while both builds run.

The first rule should be applied, but is not yet: with it, `OverloadPolicyTest.stopsFormingGroupsAfterABurst` fails, for a cause that was not found. `WorkerQuorumTest` and `FailureAssessorTest` also expect the shortcut.

## What has no fix

Two outages that cover the two failures and spare the check give exactly the results of a defect. Any rule that fails a defect after finitely many builds fails a valid change for some such sequence.

**Test.** `ShortOutageTest` is expected to fail.
