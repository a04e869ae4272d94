# Listing one queue's history

## Problem

The history indexed final changes by state and by author. Filtering those lists by queue decodes each change, which took 12 µs. A queue with 100 changes among 10 million would need two minutes for
its first page. Releases 0.2 to 0.5 stored no queue, and their data must open whole.

## Options

| Option | Result |
| --- | --- |
| Put the queue into every key, and rewrite old rows at the first start | 20 million rows at the scale target, on every coordinator. A follower of release 0.5 could not read the leader's snapshot during an upgrade. Not built |
| Keep the old indexes for all queues, and add one for each queue | The default queue's old changes are missing from its new index, so it needs the same rewrite, or two code paths. Not built |
| The old keys belong to the default queue, and other queues get new prefixes | Chosen. Nothing is migrated, and each change still has two index rows |

No index covers all queues, so `list --all-queues` merges them. It starts each queue with a small page, and doubles the pages of those that contribute.

Statistics of a period sample evenly spaced changes, which needs dense numbers, and the history's index is dense only across all queues. Sampling evenly spaced indexes would have favoured a queue's quiet periods.
So each summary stores how many changes of other queues precede it, which is 0 in released data, and a row maps a queue's own number to the index wherever the two differ.

## Measurements

10 million cancelled changes on RocksDB, 1% of them in 1,000 small queues, by 4,000 authors. Medians of 21 calls on 3 cores of a loaded machine:

| Read | Time |
| --- | --- |
| 100 changes of a small queue | 0.84 ms, and 10 ms for the first call |
| 100 changes of the default queue | 0.34 ms |
| The newest change of each of 1,000 queues, as `--all-queues` needs | 219 ms |
| All authors, for an abbreviated `--author` | 777 ms |

The last two are slow because of their number of reverse seeks: four for each queue, and two for each author. They were left so, as neither is on the path of a submission or of the page.

The commands on a cluster with 1,202 queues over 201 repositories and almost no changes, with one coordinator. Medians of 5 runs, including the start of the JVM:

| Command | Time |
| --- | --- |
| `status`, `status --all-queues`, `list --queue`, `pause --queue` | 0.33 to 0.35 s. With one queue, in another run, `status` took 0.25 s |
| `list --all-queues`, `explain`, `statistics`, `controls` | 0.38 to 0.41 s |
| `queue list` | 0.47 s, for 283 KB of JSON |
| `events --queue` | 0.56 s, since it scans for the queue's latest events |
| A repeated `submit` | 0.38 s, and 0.44 s in a clone, whose remotes it compares with the queues |
| `pause --all-queues`, `resume --all-queues` | 4.5 and 6.0 s. Each queue's event woke its services, which then fetched. A control now wakes no idle queue, which was not timed again |

## Other costs of shared sequences

A search remembered its matches in a bit set over sequences. Those of a small queue can be millions apart, which would have cost a megabyte for each typed query. The set now covers a bounded range, and other changes are tested again.

Statistics find the checks of the mainline by scanning up to 262,000 events. The first version cached that scan for each queue. One cache now holds every queue's sum for each block.
