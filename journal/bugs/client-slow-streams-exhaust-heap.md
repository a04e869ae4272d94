# Slow event streams exhausted the heap

Found by a model, as a tester. Each stream held a formatted page of up to 24 MB until its client had read it, and nothing bounded their sum.

A page of a stream now ends with the event that reaches 2,000 list elements. Every response above 32 KiB reserves its bytes in `ResponseMemory`, an eighth of the heap, until it is sent.
Beyond that a read gets `overloaded` and a stream ends. Large responses no longer fall back to the shared read threads. Waiting for memory was not built, because the waiting pages would hold it.

Cost: slow clients that fill that memory make other large reads retry. Test: `SlowClientTest`.
