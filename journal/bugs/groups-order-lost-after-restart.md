# After a restart of the planner, the later change of a conflict won in a burst

A model listed it from the limits of [the order in groups](../groups-order.md). In a burst of 40 changes on 8 slots, a restart after 5 minutes reversed two of six conflicts.

**Cause.** A new planner that found changes held for verification presumed a sustained overload, in which changes may be overtaken. Any recent arrivals then kept that presumption.

**Fix.** On a small farm, the presumption lasts only if arrivals were high in each of the latest two thirds of the window. A burst lies in one.

**Also tried.** The rule by which an overload begins, high arrivals in all three thirds. A new planner may lack the earliest arrivals, so it kept the order under real overload, and
`OverloadPolicyTest.newPlannerContinuesFromTheStateOfTheQueue` had a p50 of 94.8 minutes against its limit of 92.3.

**Cost.** None without a restart.

**What remains.** A restart during a sustained overload, or with a burst across the border of those two thirds, still drops the order of all pending changes. A change outside the model, behind 1,000 on one
target, can still be overtaken on its other targets. No fix was tried for that.

**Test.** `BacklogRestartTest`.
