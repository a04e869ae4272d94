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
