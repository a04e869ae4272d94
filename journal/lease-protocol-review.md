# Review of the lease and dispatch protocol

These findings come from reading the code, except where the model is named. The options were compared by reasoning, not timed.

## Coordinators that disagree on the lease
A new leader with a shorter `lease_duration` released slots of running builds. The session now records its lease. With the old
behaviour planted again, the simulation reported P3 at seed 12.

## A clone closes the original's session
The worker name and the inode are equal on a cloned image. A machine id is cloned too. Waiting for the old session to fall
silent cannot tell a dead worker from a partitioned one. Chosen: the session file also names the kernel's boot id, because a
file lock proves an exit only within one kernel. The cost is that after a reboot, and on systems without a boot id, the old
slots return only at lease expiry, 65 s by default.

## Builds funded on dead workers failed good changes
A lost build is funded again on a worker that has not lost it yet. After a mass kill, that prefers dead sessions that are still
open, so staggered restarts can give one change eight losses "on distinct workers" without any of them starting. Shutting
workers down one by one has the same effect. Logging each build's start would add an entry per build. Excusing every build
funded after the last renewal would also excuse one that kills its worker at once. Chosen: the leader writes its last renewal
time plus 1 s into `CloseSession`, and builds funded later do not count. Builds aborted by a shutdown do not count either.
A scenario test reproduces the false rejection with this rule removed. Another showed that a shutdown's `CloseSession` overtook
2 of 10 reports, whose builds then counted, so that message now states the shutdown itself.
Funding on a dead session still costs up to the 10 s suspicion timeout.

## A late `OpenSession`
The state machine remembers the last 4,096 closed sessions. Safety must not depend on that bound, so each grant's upper bound is
now the queue's last build id.

Wrong guess: that this made the worker's refusal of a late first grant redundant. I removed that rule, and Spin found a
violation after 37,348 states. My reading of it: a gateway passes its read barrier, the session expires and reopens, the leader
renews it, and the gateway answers from the earlier state. The model passes with the rule restored, and
`ACCEPT_LATE_FIRST_GRANT` keeps the failing variant.

Second wrong guess: that renewing a session whose expiry is proposed breaks the model. That variant passed (328,414 states),
because the worker has by then abandoned the session. The leader still refuses such renewals.

## A lagging gateway kept unreachable sessions alive
The gateway requested the renewal and the read barrier in parallel. With a stalled replica the leader saw renewals and kept
funding the session, whose worker received nothing. The barrier now comes first.

## One wall clock moved the queue's time for good
The queue's time never moves back, so one node that started years ahead corrupted every later stamp. Adopting the previous
leader's time fails after a restart of all nodes, and a cap on jumps loses real downtime. Chosen: a new leader asks its peers
and uses the latest time that a majority has reached. This adds one round trip to a failover.

## Calls to a paused leader, and a planner that throws
Forwarded calls now fail within 50 ms of the follower learning of the leader change, instead of at the 2 s deadline. The
planner's rebuild ran unguarded inside the exception handler, so a constructor that threw would have stopped every replica. It
is now guarded and deferred to the next use.
