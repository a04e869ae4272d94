# The log of a running build with jobs says `passed` (open)

Found by a model, as tester. A build has a fast job that passes and a slow one that fails. `mergeq logs --build ID --follow` prints the fast job's log, which ends with `mergeq: passed`, and exits with status 0 while the build runs.
The verdict is not affected.

**Cause.** `LogUploadEndpoint` stores the first job's log under the build's id, and `ClusterLogStore` serves a stored log as complete without asking whether the build has ended.

No fix has been tried yet. **Expected failure:** `known-bugs/clients-log-of-running-build-says-passed.py`.
