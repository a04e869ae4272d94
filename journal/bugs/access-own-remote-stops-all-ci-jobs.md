# An outage of the cluster's own remote stopped every repository's CI jobs

Found by a model, as a tester, on real processes. No job started, and a restarted worker exited after 2 minutes.

**Cause.** Each first needed that remote to refuse a push.

**Fix.** After 10 s without an answer it starts, and repeats the check before it fetches from that repository, as it does for the others.

**Cost.** During the outage each job starts 10 s later. A credential that can push is then refused by the builds, not at the start.

**Test.** `WorkerChecksTest.startWaitsForNoHangingRemoteButStillRefusesAPushCredential`, `SeveralRepositoriesTest.pushCredentialThatWasNotCheckedAtTheStartStopsOnlyTheBuildsOfItsRepository`.
