# Under overload, a busy target landed one change per build

A model found this in the simulator, on three hours of `mixed` at 2,400 changes an hour. Seeds 2 to 5 had a p99 of 427 to 891 minutes. In one run, 97% of the slots were free for three hours while 170 changes waited.

Two rules caused it:

- After ten setbacks, a change [entered the queue for good](../progress-in-the-policy.md). That rule is newer than release 0.6. On a target with many conflicts, over a hundred unverified changes did so together, and failed each other's builds.
- After eight failed builds, a change waited until its dependencies were final. That also counted the failures whose cause had since left the queue.

Now the policy gives up only on the oldest change, and a failure with a refuted assumption does not count. Those seeds have 165 to 293. The two were not measured apart.
On 34 further seeds, p99 is 3% below that of release 0.6. Two more runs of 0.6 did not end within 90 s, and one of this version. The progress guard acted in none of 400 unusual workloads.

`ChangeRisksTest` shows both rules.
