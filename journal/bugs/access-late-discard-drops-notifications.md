# A delayed attempt of `notifications discard` dropped later notifications

Found by a model, as a tester, on real processes. The repetition after a lost reply also failed for a removed receiver.

**Cause.** Each attempt took the end of the log at its arrival.

**Fix.** The client reads a cursor first and sends it with every attempt, and accepts 404 for a receiver that it saw as missing.

**Cost.** One more request, and an optional field and parameter. A request without the cursor behaves as before, and the client omits it, like the version of `queue add`, once a coordinator of release 0.6 has refused it.

**Test.** `NotifierTest.delayedDiscardKeepsLaterNotifications`.
