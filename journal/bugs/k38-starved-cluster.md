# A starved cluster is unavailable (open)

Found by a model. A cluster without enough CPU, or far past saturation, is unavailable or runs no builds. Nothing is lost, and it recovers with the load.

**Without CPU** no fix exists: an answer needs a majority to run. [Adaptive timeouts](../cpu-starvation.md) removed the elections. With 48 busy loops on the cluster's two cores, requests then failed on their deadline of 3 s, and a longer one only moves that point.

`known-bugs/k38-starved-cluster.py` shows that case: it lets a coordinator run for 10 ms of every 2 s.

## Past saturation

The report came from [`cluster-load`](../overload.md), which shortens the builds as it raises the rate. At 1,200 submissions a second they last about a second, so 8,000 full slots would take about 8,000 starts a second.
Those runs started 500 to 1,100 a second. The running builds are that rate times their duration, whatever is refused, and a sample between two rounds finds none. That explains why none of the three rules for shedding filled the slots.

To separate the two effects, 256 connections submitted changes for 100 s, each as soon as its previous request was answered, and ignored `Retry-After`. Builds took 10 to 30 s, with a budget of 800 and 3 of 20,000 skewed targets per change.
Three coordinators, two workers and the client shared five cores. This is one run, on `abbdee61`.

| Measure | Result |
| --- | --- |
| Submissions | 2,050 a second. 13,896 were accepted, and 191,062 got `queue_full` with the cause. None got another answer |
| Running builds, every 2 s from 8 s on | At least 784 of 800 |
| Reads of the queue | All 55 answered, the slowest in 0.79 s |
| Landings | About 40 a second, which is the budget divided by a build's duration |
| Pending at the end | 10,612, growing by the permitted 100 a second |

So an excess of submissions gets a clear refusal, and the cluster stays available with full slots. What remains is the first case: slots stay empty if builds end faster than the coordinators' CPU can start them.
The run did not reach `max_pending_changes`.
