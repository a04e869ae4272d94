# A planner that kept throwing stopped its queue silently

Found by a model, from the code and the journal. An `Error` there, or an exception while a start was sent, stopped one coordinator after another.

**Cause.** `RebuildingPlanner` caught only runtime exceptions and only logged them, and the event loop stops at any exception.

**Fix.** It catches errors too, and waits a second between attempts. After three failures, `queue_stalled` names the exception and [the guard](../progress-guard.md) builds one change at a time. A run whose start throws is logged and preempted, a message of a worker that throws is dropped, and one queue no longer ends a tick of `QueueSupervisor`. Those three are logged, but show no problem.

**Cost.** None that was measured.

**Test.** `ProgressGuardTest`, `BuildDispatcherTest`, `ProblemKindsTest`. The catches in `WorkerGateway` and `QueueSupervisor` have no test.
