# One refused cancellation stopped all later ones

A model found it. The CI answered one run's request with status 400, and the other runs got none.

**Cause.** Each canceller's loop ended at its first error.

**Fix.** `CiCanceller.cancelEachRun` completes the loop for all three cancellers, and such an error delays no first request. A refused read of one run on Gitea no longer stops the others either.

**Cost.** None.

**Tests.** `HttpCancellerTest.refusalOfOneRunStopsNoOtherRequest`, `BuildbotCancellerTest.refusalOfOneRequestStopsNoOther`.
