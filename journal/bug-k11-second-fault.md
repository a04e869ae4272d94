# A second fault stops the queue (open)

Known from the manual. A starting coordinator cannot tell whether its disk is an older copy. No acknowledged request may be lost while only a minority has lost data, and a dead coordinator must not block a restart. For three coordinators, these rules leave no fix.

**One dies while another starts.** A is silent, B starts, and C answers. In one run A is dead and B's disk is intact. In another, A and B have just committed an entry without C, B starts on a copy from before it, and A is slow. B and C see the same in both runs, so if they serve in the first, they lose the entry in the second.

**One dies while another is demoted.** The voters are A and B, and B is silent. Suppose that A may continue with the learner C. B was only cut off; A and C commit an entry; A loses its disk, and C is slow. A and B then see what they would see if C had stayed dead and A had merely restarted. They must serve in that run, so they lose the entry in this one.

**Two of five are dead, and one restarts.** I let a round complete without one voter in `restart_gate.pml`. With five members, one term and one restart, Spin violated an assertion after 4,771 states. I have no proof that this case has no fix: the answering voters could first fence the silent voter's process, so that it cannot use a forgotten vote or acknowledgement. That changes the gate's core, and the model has explicit incarnations for only one member, so it was not built.

A process that stops cleanly could also leave its final position with a peer. That would cover only planned restarts, and was not built either.

`SecondFaultTest` shows the first case, and that nothing is lost.
