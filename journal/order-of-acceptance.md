# Returning to the order of acceptance

## Problem

Every release appended the change to the queue, so a change that an outage, a frozen remote or a container had displaced lost its conflicts with
later changes. Testers reported two paths. Reading every caller of `holdChange` gave more: the requeue in a freeze, force-pushes, widened targets,
and the children and dependents that wait behind any of those. `RetryOrder` covered one race, and only for retried changes.

## Design

A change has a current and an original index (`QueuePosition`), and its rank no longer follows from its sequence. A release still gives it a new sequence,
so old builds never count as including it. `QueueOrder` then moves it back with the existing move, and the checkers needed no new event.

Returning is not enough, because the later change can pass before the check that ends the hold. `core` therefore blocks every change behind a conflicting one
that the mainline has displaced, and the leader lifts that block (`DecideOvertaking`):

| The later change | It may land once |
| --- | --- |
| affects a target of the fault | a check has failed that began after its pass, so it is the fix |
| affects none | any build has passed between a held change's failure and a failed check, so the fault is no total outage; or a check that was funded after its own build has failed; or two build durations have passed |
| passed before the fault was known | it has been built again, unless the fault is known to spare it |

A requeued change keeps its pass, and may be the only member of an intent although later changes precede it. It moves back only if that push succeeds.

| Option | Result |
| --- | --- |
| Keep the sequence at a release | Not built. Refuted builds would include the change again, and the planner's evidence with them |
| Retry a held change at its original index | Not built. Four retries run at any time, so a fix behind them would never be without dependencies |
| Restore the order before each retry of a requeued change | Not built. Both moves refute builds, every 15 s for the whole freeze |
| Stack the successor of a container on the contained change, as the report proposed | Not built. It fails with that change even if it repairs it, and cannot be stacked on two. The contained change is released instead, and the [container is rebased](bugs/verdict-contained-fix-never-lands.md) |
| Give the successor the index of the contained change | Not built. Its new commits would win conflicts with earlier changes |
| Return a suspect too | Not built. The changes that it blocked have landed by then, which is the purpose of that hold |

## What the property test found

`QueueOrderTest` draws outages, force-pushes, new edges, freezes with requeues, pauses, new leaders, cancellations and resubmitted containers.
Under rules version 4 it fails on 14 of its 40 seeds.
With the design above, 7 of 400 seeds still reversed a conflict, all through the hold of a sound suspect: the stall had made every change late, and lateness is what
allows that hold. Without the time of stalls (`StallHistory`), 2 of 400 remain. Both are suspects in a small farm's backlog, which the test exempts.

The contained change of a superseded container was at first held again, because a retry put it behind that container. It now waits only for an earlier container.

## Cost

`late-outage`, in which nothing is held, gives the same figures as before on seeds 1 to 4. `incidents` has a 30-minute breakage of one target.
Its p99 in minutes:

| Variant | Seeds 1 to 4 | Seeds 5 to 8 |
| --- | --- | --- |
| Release 0.5 | 65, 78, 69, 74 | 65, 74, 66, 66 |
| Full return; every pass from before the fault is built again | 121, 89, 87, 76 | |
| Full return; those passes stay if the fault spares other targets | 144, 89, 86, 76 | |
| At the repair, hold every change on the broken targets and append them all ([patch](order-hold-all-affected.patch) on 08fd43e3) | 84, 102, 86, 73 | 75, 87 |
| Return only ahead of the first later change on the broken targets | 117, 83, 75, 77 | 72, 75, 75, 94 |
| The same, and a long queue holds nothing for three build durations (chosen) | 74, 75, 75, 75 | 66, 67, 68, 69 |

Only about five changes are held, but they are wide, and hundreds of passes lack them. My first guess, that the 51 repeated builds were the cause, was wrong.
Appending everything held 81 more changes on seed 2, and reordered changes that nothing had displaced. The shorter return gives up only what the breakage had already
given up: a change that the fault spares may land first. It still cost 20%, because a later change on the broken target cannot land until the held one has been built.

A hold used to be free, and now costs about three build durations in a long queue. So the leader waits that long before it pays, unless a push caused the breakage. The builds that
include the failing change then stay valid, and the mean p99 is 71.1 against 69.7 minutes. That delay covers this profile's breakage, so a longer one pays both: with `--breakage-duration-s 6000`, p99 on seeds 1 to 3 is 209, 132 and 159 minutes, against 115, 137 and 129 in release 0.5. The options under "Not built" aim at that.

A widened change now keeps its position, so all later changes are built again. After a switch of the target command that would happen once for each pending change, so
`TargetWidening` widens all of them the third time.

## Not built

- Returning the held changes as soon as a check outlasts the failed ones, about 15 minutes before it passes on `incidents`.
- Leaving a released change at the end, and returning it only if it fails there. Later changes would wait for its build, but keep their passes.

## Exact rules and limits in release 0.6

### Queue order

Changes land in the order of their acceptance wherever they share a target, so the earlier of two conflicting changes wins. A change
that is *displaced* through no fault of its own returns to its original position.

| Cause | While it lasts | When it ends |
| --- | --- | --- |
| An outage, a broken mainline or a force-push holds the change | A later conflicting change lands only once a check shows that it fixes or escapes the fault | The change returns |
| The remote refuses it, and it is requeued | It keeps its pass and is retried. A later conflicting change is pushed only directly after such a refusal | It lands first, or returns after that other landing |
| It is part of a pending change, its *container* | Later changes wait behind the container | It returns if the container fails, is cancelled or is submitted again |
| It gets all targets | | It returns at once |
| It waits for a displaced stack parent or prerequisite, for a confirmation after a restore, or for content that a force-push removed | Later changes may land, except behind the child of a change in the first row | It returns, but never ahead of what it needs |

A return is a move: the event log shows `change_released` and, unless no later change is pending, `change_moved`. The conflicting changes
that it passes are built again.

A later change can win a conflict in these cases:

- It is urgent, or it repairs the mainline.
- It does not affect the broken targets, and the earlier change does. With 100 or more pending changes, it also stays ahead after the
  repair if no later change on those targets precedes it, because a return to the front of a long queue discards most builds.
- The earlier change was held as a suspect, or behind one. It then re-enters at the end of the queue.
- The earlier change has a low priority.
- The queue allows groups and is overloaded, so that the earlier change waits outside it for its verification. The backlog after a fault keeps its order only until a probe of that change fails.
- A freeze of the remote ends between the refusal of a requeued change and the push that follows it.

In `core`, `QueueOrder` keeps each change's original index and moves it back. `HoldReason.getDisplacement` says for each reason whether
the change returns. The leader's `OvertakingMonitor` decides who may land ahead of a change that is held for the mainline.
