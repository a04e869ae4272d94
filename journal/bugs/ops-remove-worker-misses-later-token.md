# A revocation missed a token from the future

Found by a model, as tester. `remove-worker` revoked the tokens issued up to its own clock's time. It now covers the stored token and anything issued after the previous revocation, and `add-worker` never lowers a name's issue time. With `--force` and no stored token, only the clock is known.

**Test.** `ClusterCommandTest.revokesTokensThatWereIssuedInTheFuture`. The script passes. No cost.
