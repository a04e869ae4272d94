# Why the policy stalled on few slots

The [guard](progress-guard.md) ends one change per timeout, so each stall was also removed from the policy. The causes came from the timelines of the oldest change in the workloads on which the guard acted.

| Cause | Rule |
| --- | --- |
| Passing probes, failed groups and holds repeated, because a pass reset every bound | One count of *setbacks* per change, which nothing resets. After ten, the change enters the queue, stays there, and gets only builds of its own. It replaces `frontFailureCount` |
| The changes of a burst have equal ages, so all probes (1.46) preceded the first admission (0.93) | A change that has been the oldest for three build durations is *late*: it has 30 times the weight, and each setback counts four times |
| A change that cannot be held was probed, although no probe can decide it | It gets no probe |
| A failing change was built up to eight times behind dependencies that then got no slot | Below 48 slots, it waits for them after two failures. One function replaces `keepsFailingBehindDependencies` and `hasExhaustedEarlyBuilds` |
| Groups that timed out were formed again, and their members were blamed | `GroupSizeLimit`: a timeout with more work or members than any recent pass halves the limit, and is no evidence. Three in a row without a passed group suspend groups |
| A group waited for a platform that most members did not need | Such a member is not groupable, and a group that waits for a job without a worker is preempted |
| Changes on a broken target filled the model, and only a verdict made room | `ParkedChanges`: when the model is full, those that have failed leave it and take turns. The oldest half stays, to keep the order |
| The coverage of a group was that of its first member | It is the least of all members |
| Changes of low priority that could not be built, or later promoted ones, used up the guaranteed share | Only buildable changes count, and a deferred change that is older than all of those is admitted |

Workloads on which the guard acted, with a timeout of 24 build durations, as the rules were added:

| Rules | Activated |
| --- | --- |
| The guard alone | 89 of 1,000 |
| Setbacks, and the fixes of the scripted stalls | 34 of 400 |
| Late changes; in the guard, the verdict of a dependency counts as progress, and an idle queue has a short timeout | 13 of 400 |
| Two failures behind dependencies; the oldest deferred change; in the guard, an event restarts the idle timeout | 0 of 800 |

The constants were not tuned. `canShareProbe` and the limit of eight failures in a row remain, because they act before the tenth setback, and send a change to its verdict instead of the queue.

Rejected by reasoning: learning a duration from each timeout, since one hanging change would then suspend groups on a large farm; and not counting blocked changes toward the model's limit, since its cost is quadratic in the changes on one target.

Limits: `ParkedChanges` has been tested with 500 changes, not beyond the depth of 1,000. A parked change can be overtaken, like any change outside the model.
