# One user's stalled uploads blocked all writes

Found by a model, by reading. 256 requests that announced over 32 KiB and sent nothing held every permit for 30 s.

**Cause.** Only small bodies are read before the permit is taken.

**Fix.** `WaitLimit` bounds the reads of the others, and a refused request releases its permit before the rest of its body is discarded. The first fix lacked that, and its test passed only because the client retried for longer than the idle timeout. See [queue-identity.md](../queue-identity.md).

**Cost.** A user with over 64 concurrent large uploads gets `overloaded`. The few permits for bodies over 256 KiB are still shared by all users.

**Test.** `SlowClientTest.stalledLargeUploadsOfOneUserLeavePermitsForOtherWrites`.
