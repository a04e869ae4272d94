# `statistics --since` timed out on a large history

**Found by** a model that tested real processes: it took 2.7 to 5.2 s on 160,000 changes.

**Cause.** The server's work is already bounded, by a sample of 5,000 changes and 1,024 blocks of events beside the 5,000 latest changes. But the client gave each attempt the 0.8 to 3.2 s that are meant to
detect a paused coordinator, and each repetition started the work again.

**Fix.** The requests for statistics, tests and the shadow report get 20 s more. Incremental sums were not built: they would need a stored format, for a time that does not grow with the period.

**Cost.** If the first coordinator is paused, these three commands try the next after 21 s instead of 0.8 s. The web page still waits 8 s.

**Test.** `FailoverTransportTest.waitsForAReportThatReadsTheHistoryWithoutRepeatingIt`.
