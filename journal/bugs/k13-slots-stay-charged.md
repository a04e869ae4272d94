# A dead worker's slots stayed charged under restarts

[lease-timers.md](../lease-timers.md) had admitted it, and a model reproduced it with 13 restarts in 150 s.

**Cause.** Suspicion needed one leader that lasts 10 s, and expiry one process that has followed the log for 65 s. Both timers were only in memory.

**Fix.** Under rules version 4, a leader logs a silent session's measured silence every 2.5 s, and its successor continues from that value. It does so only
in the first 65 s of its term, so a stable cluster writes nothing. Every leader that lasts a few seconds therefore makes progress.

P3 holds because expiry uses the inherited value only while the suspicion stands. No lease is granted during a suspicion, its end resets the value, and each part was measured on
a monotonic clock before the next leader's term began. Silence before a suspicion only brings the suspicion forward. A recovery closes every session, so lost entries do not matter.
The Spin model does not cover this path.

**Tests.** `LeaseProtocolTest.repeatedRestartsDoNotPostponeTheExpiryWithoutBound` restarts all coordinators every 6 s in virtual time, and
`briefSilencesAfterElectionsDoNotAddUpToASuspicion` checks the reset.

**Cost.** A new command and a field of the session. A leader that lasts under 3 s still makes no progress.
