# A push that Buildbot lost in a crash stalled verdicts

**Found by** a model, in one of two runs of `.ci/run`.

**How it showed.** `TeamCiIT` killed Buildbot after its poller had stored the change of `mergeq/build/b14`, and before a scheduler had added a buildset. Buildbot never built that branch.
Two changes whose failures awaited a check of the mainline stayed pending for over 10 minutes, with two of three slots free, until `mergeq ci release`.

**Cause.** A run that the CI does not know may still start, so it keeps its slot. It also kept its build open. The planner counts an open check, even a cancelling one, as covering its failures and against the limit of checks,
which is one on a small budget. A lost run that nothing cancelled blocked its change in the same way.

**Fix.** The slot and the build are separated, as they already were for an early verdict.

| Situation | Action |
| --- | --- |
| A cancelling run has been overdue for `start_timeout` | `OverdueRunReplacer` ends it, and an adopted run takes over its branch and slot |
| A needed run has no report of any kind after `start_timeout` plus three times the latest delay of a first report | It is cancelled, and its job gets a run with another slot. A leader replaces one run of each build, and no further run until the CI has reported that one or a later one with its checks |
| Buildbot has stored the change, has no buildset for it, and has scheduled a run of the same repository, queue and checks that it stored at least 2 s later, in two inquiries | The run has ended, and its slot is free. The replacement supplies that later run |

| Other option | Why not |
| --- | --- |
| Let the planner ignore cancelling checks | Each of its monitors, probes and hedges would need the rule, and a needed run would still block |
| Push the branch again under the same slot | A late webhook or poll starts both commits, which breaks P3 |
| Free the slot once the change has been unscheduled for `start_timeout` | With a longer `treeStableTimer`, every run would be released just before its start. Timers keep the order, so the later run is safe evidence |
| Replace every unreported run | An outage or a misspelled check would fill the cluster's budget |

**The scenario's own mistake.** The same kill left the buildset of `b10` incomplete, although both of its requests had ended. The scenario's `listRuns` took that for a run that never ends.
An incomplete buildset now ends with its last request, and stays open while any request is, or if it has none. Buildbot executes nothing without an open request. A complete buildset counts as before.

**Cost.** One further run in an outage of the CI that exceeds `start_timeout`, and one query of Buildbot for each 50 silent runs that it does not know. An overdue run gets a new id.

**Limits.** Only Buildbot with `--ci-buildbot-url` shows that a push is lost. On another CI the slot needs `mergeq ci release`. So does a build whose replacement is lost too.
By reading, a kill between Buildbot's scheduling of a change and the end of that poll makes it build the branch twice, which P3 assumes that no CI does.

**Tests.** `CiSimulationTest.lostPushDelaysNoVerdict`, `furtherLostPushIsReplacedWhileTheFirstKeepsItsSlot`, `ciThatNoticesPushesLongAfterTheStartTimeoutGivesAllVerdicts`, `BuildbotCancellerTest`, `GiteaCiIT.buildbotPassesFailsAndCancelsRuns`, and `fault-tests/run team-ci --lose-push`.
