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

## Bursts

`build-start --slots 32 --dependencies 14` reproduces it on 8 cores, with the files on tmpfs. The guess was half right. The cores were 39% idle, because each build fetched
alone behind the mirror's lock. The thread that gets the lock now fetches for all that wait, so a burst takes two fetches. Three alternating runs, beside other work:

| | p50 (s) | Slowest (s) | Bytes per build |
| --- | --- | --- | --- |
| One fetch per build | 5.9, 5.4, 5.0 | 9.7, 8.8, 8.2 | 40,000 to 44,000 |
| Shared fetches | 4.9, 3.5, 4.2 | 6.3, 4.4, 4.8 | 15,000 to 16,000 |

The rest is CPU time, about 1.1 s per build: `git checkout` 0.36, the `find` for modified files 0.30, `git clean` 0.09, other git commands 0.13 and the watchdog's start 0.1. The watchdog's scans of
`/proc` at the end of a build add 0.25. One `lstat` of each file takes 0.23 s and rewriting the index 0.1 s, so the floor for 32 builds on 8 cores is about 1.3 s. The goal of 3 s holds up to about two builds per core.

| Option | Assessment |
| --- | --- |
| `git read-tree -m -u` instead of `checkout` | Slower: 0.5 s of CPU time |
| `core.preloadIndex=false`, `index.threads=1` | The same CPU time |
| `-Xint` for the watchdog | 0.39 s of CPU time instead of 0.36 |
| Pass the result of `find` to git as a file system monitor | Not built. It saves one pass of 0.23 s, and a missed path would leave a wrong file in the next build |
| Clean when the previous build ends | Not built. A refunded slot gets its next build within 0.1 s |

A warm build of 15 new changes exchanges 16 to 53 kB without tags, 16 to 44 kB with 5,000, 16 to 63 kB with 45,000 more refs, and 16 to 43 kB with 25,000 of each. A worker's first build
lists and fetches all tags: 4.0, 5.9, 5.9 and 13.4 MB. The benchmark's tags all point to one commit.
