# Deterministic fault simulation

## What replaces Raft
SOFAJRaft owns its threads and timers, so it cannot run under a virtual clock. A second Raft for tests would test itself.
Chosen: a model of the contract. Only the latest leader commits, an election keeps any prefix of the uncommitted entries, a
deposed leader learns late, and a confirmation arrives after another node may lead. The restart gate is assumed.

## What is checked
Counting running builds against the budget finds an early release only if the budget is full and the slot is reused. The
invariant is stricter: every running build holds a committed slot. A killed or paused worker's builds run until their deadline.

## Results
The first 10,000 seeds (354 million events, 715,794 builds) passed, in 5 min 42 s on 8 threads at a load average of 50 to 80 on
32 cores. The simulation was written after [the review's fixes](lease-protocol-review.md) and found no further defect, so the
planted bugs are the evidence that it can.

- A missing lease margin was the rarest of those caught (seed 191). It needs a slow worker clock and a fast leader clock, so
  clock rates are drawn from the extremes.
- Counting the lease from the receipt of a grant survived 2,000 seeds. It needs a grant that is later than the margin, followed
  by silence, which independent faults almost never produce. I added the fault `PAUSE_THEN_PARTITION` for it, which caught it at seed 1,128.
  With that fault, 10,000 seeds passed again.

## Exact rules and limits in release 0.6

### Testing

| Command | What it checks |
| --- | --- |
| `./mvnw verify` | Lint, unit tests, process tests and 100 simulation seeds. `LivenessTest` checks that every change gets the right final state within 100 builds per change, on small faulty farms; `-Dliveness.endSeed=N` runs more seeds. `QueueOrderTest` checks the queue order in the same way, with `-Dorder.endSeed=N` |

### Fault simulation

The simulation runs the production controller, state machine, planner and worker under a virtual clock and network. A seed chooses
the cluster's size and four minutes of requests and faults: kills, pauses, power loss, partitions, lost and repeated messages, empty,
old and slow disks, and wrong clocks. After the faults end, every change must finish, every slot must return, and all replicas must agree.
`tools/simulate-faults --seed SEED` repeats one run exactly and prints its events.

With `--git`, changes land on an in-memory remote that loses responses, applies pushes late, rolls back, and serves reads from a mirror that lags. Merge conflicts, force-pushes and broken mainlines are not simulated.
With `--queues`, three queues share the budget, and their weights and limits change meanwhile.

The simulation replaces Raft with a model of its guarantees, and omits gRPC, HTTP, RocksDB and real builds. `RestartSimulationTest`
therefore runs the production restart rules on a model of Raft's messages.

The Spin models search small cases exhaustively: two builds or jobs for leases, and up to 5 members, 2 terms or 3 restarts for the restart rules.
