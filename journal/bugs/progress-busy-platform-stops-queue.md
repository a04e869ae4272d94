# The progress guard stopped idle platforms

Found by a model, as a tester. While the oldest change waited for a slot that another queue held, its queue funded nothing. No release had this.

**Cause.** The guard dropped every build while its own lacked a slot.

**Fix.** It drops only the builds that would take the next slot of such a job, and skips a change whose job other queues occupy.

**Cost.** None that was measured.

**Test.** `RequiredJobsPlanningTest.overdueChangeThatWaitsForABusyPlatformDelaysNoOtherPlatform`.
