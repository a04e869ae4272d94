# Slow downloads blocked all reads of logs

Found by a model, as a tester. Each read from offset 0 waited for one of 16 threads, which wrote to their clients. A log is now written like
[any other large response](client-slow-streams-exhaust-heap.md), on a thread of its own.

Test: `SlowClientTest.stalledDownloadsOfALogDelayNoOtherReader`.
