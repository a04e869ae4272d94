# A control succeeded without an effect

Found by a model, as a tester. Two tabs sent the same pause at the same version, with a resume between them. The second was taken for a repetition, and succeeded.

From rules version 4, an equal request is a repetition only while no later request has changed its setting. Otherwise it is `stale_control`. A request id would tell the two
cases apart exactly, but every client would have to send one.

Cost: a true repetition that arrives after a later request now gets status 409 instead of 200. Tests: `ControlRoutesTest.requestThatEqualsAnUndoneOneIsStale`, and with two tabs of a browser
`ClusterPageIT.refusesARequestThatAnotherTabHasSentAndUndone`.
