# The time until a build's command starts

A build started two git processes for each dependency, one dependency after another. `benchmarks/run build-start --builds 3` has 100,000
files, 5,000 tags and only new commits. These are the ranges of nine builds in three alternating runs on four cores.

| Dependencies | Release 0.3 | Now |
| --- | --- | --- |
| 0 | 1.0 to 1.7 s | 0.8 to 1.3 s |
| 400 | 5.1 to 7.4 s | 3.6 to 4.5 s, which misses the goal of 3 s |
| 400, first build after a restart | 11.3 to 11.7 s | 4.4 to 4.8 s |

| Option | Result |
| --- | --- |
| One `git merge-tree --stdin` | Not built. Each merge needs the previous one's result, and it would have to flush each |
| One `git log` for all merge bases | Not built. With skewed dates, it can list commits of the mainline |
| Merge disjoint paths in the JVM, and read bases and messages ahead | Kept. 4.3 to 4.8 s in one run. `DisjointMergerTest` compares it with git |
| Clean the checkout during the fetch and the merges | Kept. About 0.3 s less without dependencies, in one run |
| Write trees on other threads | Kept, but its gain is not established: 4.4 to 4.9 s in one run on a busy machine, together with the previous row |
| Keep the checkout across restarts until the boot id changes | Kept. It is most of the table's last row, and applies to CI jobs |

A sampled profile before the overlaps, in seconds: checkout 0.9, 40 merges of content 0.75, writing objects 0.8, the fetch 0.5, reading trees
0.5, diffs 0.35, the watchdog's JVM 0.3. The floor with stock git is the fetch, the checkout and the watchdog, about 1.3 s. The next steps are
to read trees ahead, to write one pack instead of 2,000 loose objects, and to skip the search for attributes in a tree that has none.

## Two processes for all linear branches

One `git log` now reads all commits, and one `git merge-base --independent` removes the risk of skewed dates. Loose objects are written without compression. The two
changes were measured only together. With 400 dependencies, three alternating runs on four cores gave 3.3 to 3.5, 3.4 to 3.6 and 3.0 to 3.1 s before, and 2.6 to 2.9,
2.4 to 2.6 and 2.4 to 2.5 s after.

With 67 slots on 8 cores, p50 was 1.5 s but p99 8 s. That was not profiled. The guess is that a refund starts dozens of builds on one worker, and each scans 100,000 files.
