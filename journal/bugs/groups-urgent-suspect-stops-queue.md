# An urgent suspect stopped a queue that formed groups

The audit's scenario `urgency`, in git mode, ended with 107 pending changes. Nothing landed for over 200 s, while 3,500 builds ran.

**Cause.** A defective change was in the queue for its verdict when an administrator made it urgent. That moved it ahead of earlier changes on its targets. The group planner proposes no
failure while such a change is behind the suspect, and holds the suspect instead. But an urgent change cannot be held. A passed group had assumed that it does not land, and waited for it forever.
A suspect whose builds passed again was stuck in the same way, because only a hold ended its attempt.

**Fix.** The attempt of a change that cannot be held ends, and it continues as any other urgent change. `UrgentSuspectTest` has both cases, and both fail without the fix.

**Also found.** Behind that group, a change that did not merge got 2,991 builds, and one with a semantic conflict 359. Both kept their order and so were not held, and neither was certain to fail.
A change with dependencies now gets no further build of its own after eight failed ones, until those are final. `GroupMergeFailureTest` counts 402 builds without that limit.
