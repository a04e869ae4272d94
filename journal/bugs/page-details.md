# Five details of the page were wrong

Found by a model, as a tester.

| Detail | Fix | Test |
| --- | --- | --- |
| Stale data was not dimmed | The selector assumed that `main` directly follows the alert | `ClusterPageIT` |
| A lost worker had a Drain button | It has none unless it is drained | `ClusterPageIT` |
| The notice of an invalid link stayed | A sign-in removes the notices | `ClusterPageIT` |
| A worker that fails two jobs counted twice, and named one | `StatusMapper.indexQuarantines` joins them, also for the metric | `OutagePageIT.workerThatFailsTwoJobs` |
| "Broken at X" named a later commit | The page says that X was checked last | `OutagePageIT.directPushesOntoABrokenMainline` |
