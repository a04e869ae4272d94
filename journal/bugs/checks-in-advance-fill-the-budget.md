# Checks in advance filled a small budget

The audit's scenario `restore`, in simulated mode, saw 25 checks of the mainline on a budget of 40, against its limit of 18.

With fewer than 64 busy slots, each change that is expected to fail got a check of its own during its first build. Nothing limited their number. In the simulator a check lasts
as long as a build, so few overlap. In the audit, checks lasted far longer than builds, as a check of many targets can.

Such a check now starts only while it and the baseline checks, which it replaces, are below the limit on baseline checks: a quarter of the budget, and at most 12.

The first fix gave them the limit of recovery checks, a twelfth of the budget. On `peak` with 10, 40 and 100 slots, that changed the median p99 of 12 seeds by under 3%.
But with a planner that restarts every 42 minutes, on 60 slots, p50 rose to 104.7 minutes, against the limit of 86 in `OverloadPolicyTest`.

`AdvanceChecksTest.checksForExpectedFailuresDoNotFillTheBudget` fails without the limit.
