# A stalled upload was never closed

Found by a model, as the second reader of the [fix for stalled uploads](../leads-clients.md), which caused it. 200 requests that went silent within their first 32 KiB stayed open after 75 s.

Jetty reports the idle timeout as a transient failure, and its loader of bodies then goes on waiting. `BodyPreloader` makes that failure final. It also skips a body that is declared
as larger, so that an oversized request is again refused before its body is sent.

Test: `SlowClientTest.idleTimeoutEndsAStalledUpload`.
