# A change of 150,000 files stopped the worker

A model, as tester, added a license line to 150,000 files. A worker with four slots ended with `OutOfMemoryError`, and the changes stayed pending.

**Cause.** Each build read its whole diff into the shared heap, several times, although no result depends on it.

**Fix.** Each of those reads has a limit of 1 MiB, or 4 MiB for the mainline's history, and a safe answer beyond it.

| Use of the diff | Beyond the limit |
| --- | --- |
| Whether a cache layer's code has landed | It has not |
| Whether a change modifies other paths than at its submission | It may, so the report names no target |
| Hints | There are none |
| Whether `.gitattributes` changed | The checkout is created again |
| Whether the change only repairs `jobs.yaml` | It does not |

A larger heap would only move the limit. Streaming would bound the reads, but not the origins that the worker keeps.

**Test.** `BuildIsolationTest.changeOverTheDiffLimitIsBuiltWithoutAListOfItsFiles`.

**Cost.** Such builds add nothing to the cache, and their failures take longer to attribute. After such a change has landed, each slot's first build lacks the layers that were not merged yet.
