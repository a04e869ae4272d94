# Each queue of a repository had its own push interval

`landing.min_push_interval` keeps a repository within GitHub's 6 pushes a minute, but each lander counted only its own pushes. N busy branches pushed N times as often.

| Option | Assessment |
| --- | --- |
| A shared time of the last push, as the runs on a CI have | Not built: the lander that wakes first takes every interval, so a busy queue can starve another |
| Multiply the interval by the number of queues | Not built: idle release branches would slow the mainline |
| Each lander reserves the next free interval when it has something to land | Chosen. A refused push and a push of the fence alone reserve theirs afterwards |

**Test.** `LandingOptionsTest.queuesOfOneRepositoryShareTheIntervalInTheOrderOfTheirRequests`.

**Cost.** With N busy branches, each lands every N intervals, and one push still lands all its ready changes. A single queue is unaffected.
The schedule is in the leader's memory, so after a failover one landing can follow another queue's at once.
