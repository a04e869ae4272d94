# Suspicions about the clients and the lander

Models that read release 0.4 listed these as testers. Each was examined by reading the current code, and each fix has a test. None was shown on separate processes.

| Suspicion | Outcome | Test |
| --- | --- | --- |
| The client reports `queue_full`, which denies any effect, although another attempt timed out | Real. A write with an attempt of unknown outcome now ends as `unavailable`, and the message names the refusal. A refused connection still counts as no effect. The earlier test required the wrong answer for a write after status 503, and now requires it for a read | `FailoverTransportTest` |
| The client repeats `in_progress` without limit | Not changed. Every git command and the target command have a timeout, so the coordinator answers in the end | |
| Stalled anonymous requests block every sign-out | Real, and so did 256 stalled submissions for all writes: each held a thread and a permit while its body arrived. Jetty now reads the first 32 KiB without either. A signed-in client that stalls a larger body still holds one of the 256 permits until the idle timeout of 30 s | `SlowClientTest` |
| Beyond 256 slow readers, the read threads block | Fixed with `client-slow-streams-exhaust-heap` | `SlowClientTest` |
| A users file that is replaced with the same size and modification time is never reloaded | Real for a copy in place. The inode's change time is now compared too | `ReloadingFileTest` |
| `mergeq logs` prints nothing and exits with status 0 while the worker reconnects | Real. It now says on standard error that the log is incomplete | `LiveLogsIT` |
| One status 500 ends `submit --wait` if the client has one URL | Not changed. It ends with status 3 and the error, and a retry could repeat an internal error without end | |
| An unchecked exception in the push of one change makes the lander repeat the same group | Real with an injected error. It is now narrowed to its change | `FailureIsolationTest` |
| `explain` names one change's push error as the cause of an independent change's wait | Real. Only that change and its direct dependents get it | `ExplanationRoutesTest` |
| A hook whose scanner is down accepts the empty probe, so every valid change fails | Real. See [git-scanner-outage-fails-valid-change](bugs/git-scanner-outage-fails-valid-change.md) | `FailureIsolationTest` |
| A git server that crashes between the two refs of an atomic push makes an intent count as landed | No fix. The mainline is then behind the fence, exactly as after an operator's force-push, which must not be undone. `mergeq status` shows the removed tip | |
