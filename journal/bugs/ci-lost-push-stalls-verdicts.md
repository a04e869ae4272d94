# A push that Buildbot loses in a crash keeps its slot, and `TeamCiIT` fails (open)

**Found by** a model, in one of two runs of `.ci/run`.

**How it showed.** The scenario killed Buildbot in the instant after its poller had stored the change of `mergeq/build/b14`, and before a scheduler had added a buildset. Buildbot never built that branch.
Two changes whose failures awaited a check of the mainline stayed pending for over 10 minutes, with two of three slots free. `status` named the run and advised `mergeq ci release`, and both changes got their verdicts within seconds of that command.

**Cause.** A run that the CI does not know may still start, so it keeps its slot, as P3 requires and as in release 0.6. But no other check was funded while that run was cancelling. Why was not traced, and release 0.6 was not tried.

**The scenario's own mistake.** The same kill left the buildset of `b10` incomplete, although both of its requests had ended. mergeq [counts only requests](ci-open-buildset-keeps-slot.md), and freed the slot.
The scenario's `listRuns` for Buildbot counts buildsets, so it reported a run that never ends, and 4 runs on a budget of 3. Without that buildset, Buildbot's records stay within the budget.

**Fixes to try.** None was tried.

- Fund another check, or another build, when a run that never started is cancelling. The verdicts then need no operator.
- The slot and the branch still need `mergeq ci release`. Either push the branch again with a new commit under the same slot, or let the scenario follow that advice for a run of which the CI has no record.
- In the scenario, end a run with its last request. A second reader must check that this is as strict.

**Test.** `TeamCiIT` fails whenever its kill falls into one of these two windows. There is no deterministic test.
