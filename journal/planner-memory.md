# One limit on the memory of all planners

## Problem

Two accepted loads filled every coordinator's heap, also after a restart: [wide changes behind changes on `*`](bugs/limits-wide-change-after-wildcards-kills-cluster.md), and
[backlogs in 24 queues](bugs/limits-busy-queues-exhaust-heap.md). Admission charges a change for its own size, but a planner's model grows with the product of changes and targets, and with pairs of changes.

## Design

`ModelMemory` has a fifth of the heap, 429 MB by default. Both policies estimate what a change would add, and leave it outside the model until that fits. Its dependents wait with it.

- **Division.** A queue may use as much as remains unused of three quarters of the limit, or a 64th of what remains of the whole. Alone it gets 161 MB. Busy queues converge to equal shares as their changes leave.
- **Progress.** A change that precedes a queue's whole model always enters. It has no partners, and admission has paid for the first entry of each target.
- **Failures.** A failed target that the model does not have yet costs one entry for each change on `*`. If that does not fit, the failure counts as one that names no target.
- **Other copies.** The `OmissionIndex` of the state's three copies grows with the targets of probed changes. Only modelled changes get probes, so the model is charged for it.

## Options

| Option | Result |
| --- | --- |
| Create the entries of changes on `*` lazily, for failed targets only | Not built. It changes the priors of every workload with such changes, and leaves the second bug |
| Divide the limit by each queue's share of the slots | Not built. Followers build models too, and have no shares. A share also shrinks when another queue starts, so 24 queues in turn would take 3.8 times the limit |
| The same, and evict from a queue that is over its share | Not built. A follower would need a call into each other queue's planner during a transition, and the model of groups cannot forget a change without treating it as rejected |
| A limit that falls with what all queues have taken | Chosen. Nothing is evicted, and the total cannot pass the limit except by changes that must enter |

## Measurements

The heap that the planners retain after a collection in `ModelMemoryTest`, whose limit is 21 MB:

| Load | Without the limit | Charged for that | With the limit |
| --- | --- | --- | --- |
| 150 changes on `*` behind three with 1,500 targets | 227 MB | 234 MB | 9 MB |
| The same, with the wide changes last | 114 MB | 123 MB | 3 MB |
| 12 queues of 120 changes on 100 shared targets | 90 MB | 106 MB | 13 MB |
| 6,000 changes on 12 targets, in groups | 168 MB | 210 MB | 8 MB |

A real coordinator with 2 GiB was filled to its admission limit with 29,000 changes on 400 shared targets in 97 queues. It had 1.54 GB of live objects, and landed another queue's change.

**Cost.** On seed 201, the simulated p50, p95, p99, false rejections and build minutes equal those of release 0.6 for `peak`, `mixed`, `layered`, `root-edits`, `wide-opaque`, `bot-waves`, `hot-overload` and 1.5 hours of `scale-10x`.

## Limits

- A queue that is paused keeps its model. Two paused queues with the largest models leave a third 40 MB, and many leave it about 1 MB. It then speculates less.
- The model of groups takes, without asking, a change that has a build. That is charged, but can pass the limit. A change that it cannot hold [may use twice the limit](bugs/limits-group-model-exceeds-memory.md).
- Priors, recent outcomes and the attribution's state of each queue are not charged.
- A simulation gives each queue the whole default limit.
- At the admission limit, the heap has no room for the second state that a snapshot's installation holds.
