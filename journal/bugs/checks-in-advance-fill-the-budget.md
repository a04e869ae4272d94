# Checks in advance filled a small budget

The audit's scenario `restore`, in simulated mode, saw 25 checks of the mainline on a budget of 40, against its limit of 18.

With fewer than 64 busy slots, each change that is expected to fail got a check of its own during its first build. Nothing limited their number. In the simulator a check lasts
as long as a build, so few overlap. In the audit, checks lasted far longer than builds, as a check of many targets can.

These checks now have the limit of recovery checks: a twelfth of the budget, at least 1 and at most 4. A change that gets none waits for an ordinary check after its failure.

| `peak`, 8 hours, median p99 of seeds 1 to 12 | Before | After |
| --- | --- | --- |
| 10 slots, 30 changes an hour | 94.4 | 91.7 |
| 40 slots, 120 an hour | 95.6 | 97.5 |
| 100 slots, 300 an hour | 91.3 | 91.3 |

`AdvanceChecksTest.checksForExpectedFailuresDoNotFillTheBudget` fails without the limit.
