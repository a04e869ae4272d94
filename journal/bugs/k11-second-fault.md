# A second fault stops the queue (fixed for five; no safe fix for three)

Known from the manual. A starting coordinator cannot tell whether its disk is an older copy. No acknowledged request may be lost while only a minority has lost data, and a dead coordinator must not block a restart. For three coordinators, these rules leave no fix.

**One dies while another starts.** A is silent, B starts, and C answers. In one run A is dead and B's disk is intact. In another, A and B have just committed an entry without C, B starts on a copy from before it, and A is slow. B and C see the same in both runs, so if they serve in the first, they lose the entry in the second.

**One dies while another is demoted.** The voters are A and B, and B is silent. Suppose that A may continue with the learner C. B was only cut off; A and C commit an entry; A loses its disk, and C is slow. A and B then see what they would see if C had stayed dead and A had merely restarted. They must serve in that run, so they lose the entry in this one.

**Two of five die, and a third restarts before a demotion.** The two dead ones and the restarted one are a majority. They may have committed an entry that the other two lack, so the first argument applies.

A process that stops cleanly could leave its final position with a peer. That would cover only planned restarts, and was not built.

`SecondFaultTest.majorityServesIfOneNodeRestartsAsAnotherDies` shows the first case, and that nothing is lost.

## Fixed: two of five are dead, and one restarts

One dead member is a learner, so the voters are A, B, the restarted C and the silent D. Every majority includes A or B, so those two hold every committed entry. Skipping D is still unsafe: D may have counted
an acknowledgement or a vote of C's earlier process, and complete its majority with A after C has polled A.

C therefore *fences* D's latest incarnation, in the table that every message carries. A round counts only if it was sent with the fence, and if the peers that enforce it have passed their gates and meet every majority.
They refuse D's requests from then on. If D is alive, it steps down, which discards what it has counted, and passes the gate again with a new incarnation. Its process keeps running.

| Other option | Why not |
| --- | --- |
| Raise D's incarnation, as a replacement does | A merely slow D would exit |
| Let D claim the next incarnation without the gate | Only C's earlier process might know that incarnation, and the next fence would miss it |
| Raise the term of A and B | It ends D's leadership, but not its candidacy in an unknown later term |

**Tests.** `SecondFaultTest` has two cases on real Raft nodes. `RestartSimulationTest` runs the production rule under random faults, and restarts each survivor beside two dead members.
`restart_gate.pml` with `FENCES` passes with one term and one restart (555,326 states), and fails if the fence is ignored. A search with two restarts and no replication also passed, but so did its planted bug, because no node can pass its gate there. It was dropped.

**Cost.** One field each in `Incarnations` and `PeerStateResponse`, used from rules version 4 on. A fenced voter that returns is not ready for about a second.
