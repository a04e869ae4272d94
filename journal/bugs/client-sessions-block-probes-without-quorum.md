# Without a quorum, open pages blocked the probes

Found by a model, as a tester. Each request with a session waited up to 3 s for a quorum on one of the server's threads, so 1,500 pages took all of them.

At most 256 sessions now wait. A further one gets status 503 after 20 ms. Verifying sessions asynchronously was not built, because every route authenticates on its request's thread.

Test: `AuthenticatorTest.boundsTheSessionsThatWaitForAQuorum`.
