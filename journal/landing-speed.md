# Pushing 200 changes within 10 s

## Problem

`benchmarks/run landing` lands 200 changes on 200,000 files through a 3-coordinator cluster. The first version took 9.5, 10.5
and 11.7 s (32 shared cores, load average 94, 37 and 21). I had expected about 3 s, from 7 ms per merge and a guess of 2 to
3 ms for each other process.

## Cause

Each change ran four git processes in sequence. Two hundred runs of each, started from a JVM:

| Command | Time |
| --- | --- |
| `git version` | 1.32 s |
| `git hash-object -w` (twice per change) | 1.40 s |
| `git log -1` | 1.49 s |
| `git merge-tree` | 1.59 s |

So a merge costs about 1.4 ms, and starting its process 6.6 ms. The push took 0.65 s.

## Options

The time to create the 200 commits, in three alternating runs at a load average of about 95:

| Version | Processes in sequence per change | Runs |
| --- | --- | --- |
| First | 4 | 9.7, 11.0, 13.4 s |
| Commits written as loose objects by Java | 2 | 6.6, 5.0, 8.8 s |
| Also `git log` beside the merge (chosen) | 1 | 4.7, 3.6, 6.2 s |

Each merge needs the tree of the previous one, so one process per change is the limit of this design: 1.6 s at the rate of
the first table. One long-lived `git merge-tree --stdin` could remove most of that. It was not tried.

## On an idle machine

Alternating runs with `--rounds 1` on 32 AMD EPYC cores took 3.10, 2.49 and 2.55 s on commit c6d56b6, and 3.14, 2.84 and 2.66 s on
d1dd61f. The later commit was slower in each pair, by about the time of its [second connectivity check](real-remotes.md). Its three
rounds on 10 shared cores took 3.0, 4.2 and 7.2 s, at load averages of 109, 69 and 111.

Two of the three runs of d1dd61f also took about a minute longer outside the timed part, with the same CPU time. Three more runs with
every command timed showed no such delay, so its cause is unknown. Deleting the checkouts took 25 s in each.
