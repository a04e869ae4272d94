# One faulty repository may slow the other queues (open)

**Found by** a model with `benchmarks/run queues`: on four cores, the other queues' p99 rose by 63% beside a dead remote. The limit is 20%. [Many queues](../many-queues.md) suspected the wait for a slot, because the budget was 20.

**Tried.** The run was repeated with a budget of 64, so that no slot was awaited: 100 queues of 20 repositories, 2,400 changes an hour, builds of 10 s, and 34 changes in each phase. It again had only four cores, of a machine with a load of 50 to 75.

| Phase, in order | Submission, p50 | Submit to land, p50 and maximum |
| --- | --- | --- |
| Steady | 0.5 s | 12.8 and 15.6 s |
| Dead remote | 1.4 s | 19.6 and 26.1 s |
| Slow remote | 3.2 s | 26.6 and 36.8 s |
| Broken mainline | 2.6 s | 30.0 and 47.6 s |
| Invalid files | 3.1 s | 33.2 and 58.6 s |

That shows neither the bug nor its absence. Submissions slowed too, each phase was worse than the last whatever its fault, and up to 54 builds ran where the healthy queues need 7. So the faulty queue's builds probably saturated the four cores,
which also ran the git servers. Nothing was changed.

**Next.** Run it on idle cores, with the workers on other cores than the coordinators, and a steady phase after each fault.
