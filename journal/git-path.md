# Connections and CPU of submissions and landings

## Problem

With the remote 50 ms away, one landing took 1.17 s, 200 took 3.1 s, and 200 submissions took 29.6 s. The goals are 0.5, 1.5 and 10 s.

All runs below are single runs of `benchmarks/run git-path --files 10000 --budget 2` on three cores of a machine with a load average of 30 to 75, with
`-XX:TieredStopAtLevel=1`. They show the direction of each change, not its size on an idle machine. The counts include the coordinators' periodic reads.

| Version | 200 submissions | Landing 200 | Landing one |
| --- | --- | --- | --- |
| Release 0.5 | 29.4 s, 602 connections | 4.44 s | 1.24 s, in a separate run |
| Batches of one command at a time, and one read less | 17.9 s, 296 connections | 3.91 s | 0.96 s |
| Also two commands at a time, the prefetch and `TreeObject` | 17.8 s, 413 connections | 2.39 s | 0.75 s |

## Each change

The times of single commands come from a trace of the leader's git processes.

| Change | Gain by itself |
| --- | --- |
| The listing for the fence replaces the fetch of an unmoved mainline | One connection, 0.17 s, in each landing |
| The leader fetches pending commits in its maintenance | One connection for a change that a follower accepted: 0.26 s for one, 0.48 s for 100 |
| `TreeObject` edits ranges of a tree's content instead of copying a sorted map | The merges of 100 changes under a root of 2,000 entries had taken 0.97 s. Not timed alone afterwards |
| Concurrent submissions share a fetch, a push of pins and a listing | 104 of 400 connections with one command at a time. None with two, at 4 submissions a second for each coordinator |

A submission needs two connections, so release 0.5 made about 200 more. The likely cause is the listing for each request that is repeated after `in_progress`. That listing
stays, because it finds a push after the first attempt's fetch. Concurrent ones now share a command. The rest of the gain over release 0.5 was not attributed.

Batches with one command at a time save more connections, but a submission then waits whenever another is in progress. At 12,000 changes an hour that would be about one in
four, against a goal of 1 s at p99. Batches therefore start only behind two commands, and a request waits at most 0.5 s for its turn.

## Why one landing still takes three connections

The remaining steps are a listing (0.17 s), about 20 local commands, a second listing (0.16 s) and the push (0.21 s). The goal needs one listing less.

| Option | Assessment |
| --- | --- |
| Omit the listing before the push | Not built. The compare-and-swap checks the tip and the fence, but a push cannot see which branch HEAD names |
| Omit the first listing, and remember the fence | Not built. The lander would fail changes on a tip that may have moved, and open intents without having checked the fence's owner |

## Why git-throughput printed nothing

Its first line followed the warm-up, in which 16 slots check out 200,000 files each: 3.2 million files and 13 GB. One core created about 800,000 in 100 s. `shutil.rmtree` then needed 70 s for those, so
about 280 s for all, and an error was printed only after that. One error was a 503 during the warm-up, which the client did not retry.

It now prints each phase, retries, reports an error at once, and deletes in parallel. With `--files 4000 --budget 3 --coordinator-cores 2` on three cores, 100 changes at 12,000 an hour were final after 34 s.

One full-size run of `TMPDIR=/dev/shm benchmarks/run git-throughput --duration-s 90` on 32 cores took 139 s, of which the deletion took 9 s. Its 300 changes were final after 92 s, with 6 to 13 pending and
1.69 builds per change. The p99 was 609 ms for a submission and 1,421 ms from pass to push, which meets both goals. The silent run was not repeated on a disk.

## 50,000 pending changes

The default limit rose from 20,000. One coordinator held 49,430 simulated changes in 529 MB of heap, on three cores at a load average above 100. Of 200 calls of `explain`, p50 was 8 and 10 ms and
p99 68 and 110 ms without builds. With a budget of 800 they were 20 and 282 ms, while the planner's thread was nearly always busy and the read thread nearly idle. A shorter wait for the planner was not built, because it would
only drop forecasts. Real git changes were run up to 9,000: in one run on 32 cores with a budget of 1, 300 calls had a p50 of 7 ms and a p99 of 20 ms.

## On 32 cores

past-measurements.md has three alternating runs with 100,000 files. Landing one change fell from 1.33 to 0.76 s at the median, and landing 200 from 3.9 to 2.9 s. Both miss
their goals. 200 submissions took 7.5 to 7.7 s with 279 to 287 connections, which meets the goal, but release 0.5 took 6.8 and 7.0 s with 411 connections in its two undisturbed
runs. Batching therefore costs about 10% when cores are plentiful. In the run in which the host was short of CPU, release 0.5 took 16.4 s with 466 connections.
