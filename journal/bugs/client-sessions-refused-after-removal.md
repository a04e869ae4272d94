# The survivor of a removal refused every session

Found by a model, as tester. Sessions needed a majority of the transport's peers, and a removal reached the transport only after a poll that a peer answered. A periodic task now applies removals, and under rules version 4 sessions depend only on the log's quorum ([bugs/client-signed-out-session-revives.md](client-signed-out-session-revives.md)).

**Test.** `MembershipChangeTest.lastCoordinatorForgetsARemovedPeerThatHasStopped`. The script passes. No cost.
