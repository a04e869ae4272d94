# Many followers of one log

Each poll made the worker read and copy the whole log, and the coordinator refused more than 16 reads at once.

- The worker now reads only the requested range. A finished log is decompressed once for all its followers.
- Reads wait in a queue and hold no data there. 16 threads write large responses, which bounds the heap, and 64 others write small ones.
- Limiting a response's size was rejected, because existing clients take one response for the whole log.

`benchmarks/run log-followers --seconds 15` starts 1,000 followers at once on a log of 900 kB. Three alternating runs on six cores:

| | Release 0.3 | Now |
| --- | --- | --- |
| Refused reads | 75%, 71%, 67% | none |
| Accepted polls, p50 | 16, 16, 14 ms | 5, 7, 3 ms |
| Accepted polls, p99 | 150, 94, 91 ms | 434, 509, 369 ms |
| Peak resident memory | 1,548, 1,652, 1,736 MiB | 1,503, 1,512, 1,415 MiB |

The p99 rose, probably because all 900 MB of first responses are now sent at once. The peak is mostly garbage, since a large response is
copied several times: with `-Xmx384m`, one run had no refusal and peaked at 702 MiB. The changes were not measured separately.
