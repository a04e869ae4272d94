# A symbolic ref gave one branch a second queue

Found by a model, as tester. With `master` a symbolic ref to `main`, a queue of `master` landed on `main` during that branch's pause.

**Cause.** `RefListing` kept only the target of `HEAD`.

**Fix.** It keeps all targets, and a symbolic ref counts as no branch. `queue add` refuses it and names the target, a pattern skips it, and a queue whose branch becomes one stops with that cause.

**Cost.** A queue on an alias stops even if the target has no queue. A server without protocol version 2 does not reveal such refs.

**Test.** `QueueSupervisorTest.symbolicRefGetsNoQueueAndStopsTheOneThatItHas`.
