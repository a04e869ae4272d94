# Git landing in the fault simulation

## Problem
The [fault simulation](fault-simulation.md) landed changes inside the state machine. Intents, pushes with an unknown outcome and
direct pushes met leader changes only in a few process tests, which cannot be repeated exactly.

## Options
| Decision | Options | Choice |
| --- | --- | --- |
| Running the blocking lander | Rewrite it as callbacks; run a whole step as one event; run it on a thread that alternates with the simulation's | The thread. A whole step has no interleaving between a push and its commit, which is the point |
| Where the remote is replaced | At `LandingRepository`; below `IntentPusher` | Both. With only the first, the simulation would test its own copy of the fence protocol |
| Seeds | Draw the mode from the seed; a flag | A flag, so the existing seeds keep their runs |

## Results
600 seeds pass: 30 million events, 50,105 builds and 12,342 landed changes, in 71 s on four busy cores. They found no bug in the
product. They found two gaps in the simulation's own checks, which did not know that a held change leaves the queue order and is
still undecided. While reading the lander for this work I found that its minimum push interval would have stopped landing after a
backward step of the wall clock; that was fixed before the first run.

Rollbacks and mirrors that lag were [added later](remote-rollback.md#simulation). Merge conflicts, force-pushes and a broken mainline are left to the tests on real git.
