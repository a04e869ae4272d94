# A refused control of all queues took effect in some

Found by a model, by reading. The answer was 400 or 409, although other queues were paused or resumed.

**Cause.** The route sent one command for each queue.

**Fix.** It sends `ApplyToAllQueues`. See [queue-identity.md](../queue-identity.md).

**Cost.** It applies from rules version 6, so not while a coordinator of release 0.6 runs. One new command.

**Test.** `AllQueuesPauseTest.rejectedPauseTakesEffectInNoQueue` and `staleResumeTakesEffectInNoQueue`.
