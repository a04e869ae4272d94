# A change landed long after `mergeq pause` had returned

Found by a model, as tester. The remote's `pre-receive` hook took 30 s, and the operator paused during that push. The change landed 29 s into the pause.

**Cause.** The lander read the pause only before a push, and its one thread then waited for git, for up to 10 minutes.

**Fix.** While a push runs, a second thread reads the pause about four times a second, and moves the fence as a new leader would. The running push then fails its compare-and-swap, and the lander records the outcome as before.
If the remote completes the landing first, it stands: no coordinator can prevent that, and controls.md says so.

**Rejected.** Ending the git process: the remote can still complete a push that it has received. Letting `pause` wait for the intent: it would hang during an outage of the remote, and the change would still land.

**Test.** `PausedPushTest`.

**Cost.** Those reads of the state, and one push of the fence for each such pause.
