# Ending a build's process tree

A build outlives a killed or paused worker JVM, while the leader gives its slot to another build after the lease. Build tools
daemonize, so the tree is not the set of the command's descendants.

## Finding the processes

Only the last option was built. The others were rejected by reasoning.

| Option | Problem |
| --- | --- |
| Descendants, process group or session | A double fork with `setsid` leaves all three |
| An environment variable | `env -i` removes it |
| A cgroup or a PID namespace | Complete, but needs delegation or user namespaces, which containers often lack |
| A unique soft `RLIMIT_LOCKS` | Linux only, and a process can change it on purpose. It needs no privilege |

`WatchdogTest` covers an orphan with its own session and an empty environment.

## Who kills them

A JVM per build starts the command and holds the lease deadline. If the worker started the command, a pause between its lease
check and the spawn would start a build after its slot was released. Deadlines are absolute monotonic times, because a
duration that is written after a pause would extend the lease. A signal to every JVM ends worker and watchdog together, so the
watchdog's parent shell also kills the marked processes.

## The first fault test was too weak

`fault-test git` first compared only the count of live trees with the budget. With seed 1, 300 branches passed: 110 faults,
531 builds, 225 landings, at most 11 trees for a budget of 12. But a watchdog that was changed to ignore its deadline passed
too, on 100 branches with 47 faults, because a late tree shows in the count only while every slot has a live process. The test
now also compares each tree's last sample with the release of its slot.

The changed watchdog passed that check too. The first guess, that leader changes kept leases from expiring, was wrong: each run
had 13 to 25 proposed expiries. The random pauses end within 1 s of the expiry, which leaves little time to see a late tree.
The test now begins by pausing every worker for 9 s during a 12 s build, and catches the changed watchdog with 25 branches.

## A pause between two clock reads

A later run of 300 branches with seed 1 reported that a build ran after the release of its slot, although the samples showed no
such process. The worker had been paused between computing the remaining lease and adding it to the wall clock, so its activity
log held a deadline that was 7 s late. The log now receives the absolute deadline and converts it with a fixed offset.

## A timeout of the fault test

`fault-test git --branches 300` passed on commits 483c9e1, 2b8521d and 53d6571, with seeds 1, 2 and 3. On f3948d1 with seed 1 it
failed: `endless-0` had no verdict within 180 s, so no check ran. That change fails only after builds reach their timeout of 25 s,
and none of its 21 builds did. The test kills or pauses each worker about every 25 s, which ended 18 of them. Three were cancelled on
healthy workers whose coordinator was paused: the test shortens the suspicion timeout to 1 s, but a worker still changes
coordinator after 2 s. The default timeout is 10 s.

Commit e3ada31 gave that case 180 s more without faults. It was reverted, because it made the liveness check weaker. A replacement
that is as strict needs a fault schedule that leaves an endless change two whole builds within the original 180 s.

| Replacement | Result |
| --- | --- |
| A shorter build timeout, or a longer suspicion timeout | Not built: it changes the workload or the timing |
| One worker that never gets a fault | Not built: the queue need not choose it, and its other builds would be exempt throughout |
| While the limit runs for an endless change, move the faults of its oldest build's worker to the next worker | Not enough: in 24 coordinator faults that worker was suspected 3 times, which cancels its builds |
| Also reset that worker's connections to a paused coordinator | Chosen: no suspicion in 23 coordinator faults (`FaultScheduleIT`, lengthened to 70 faults) |

The random draws are the same, so no fault is dropped or delayed. The schedule is narrower in one respect: that build is not hit
while its verdict is awaited. Protection follows a poll of the client, so a build can still be lost in the first seconds.
With 300 branches on the code of de8b791, every run passed:

| Schedule | Seed | Faults | Duration, s | Longest wait for an endless change, s |
| --- | --- | --- | --- | --- |
| Old | 1 | 53 | 179 | 46 |
| New | 1, 2, 3, 4 | 54, 61, 69, 69 | 176, 235, 263, 237 | 17, 32, 0, 58 |

On commit dad1a4a, seed 1 passed with 62 faults in 192 s and a longest wait of 47 s.

## Exact rules and limits in release 0.6

### Stopping a build

A slot is released only when no process of its command is left. A checkout in progress finishes in the background. A cancelled or timed-out build gets `SIGTERM`, and `SIGKILL` after 5 s.
Processes that outlive the command, such as a Gradle daemon, are killed, so do not let builds share one. A watchdog process kills
the build when the worker dies, or before the lease of a paused or disconnected worker ends.

mergeq recognizes a build's processes by an inherited resource limit, `RLIMIT_LOCKS`. Without a sandbox, `sudo` can reset it. Neither such a process nor
a Docker container is killed, so stop those in a `trap` on `TERM`.
