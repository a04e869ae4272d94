# A submodule read the mirror of another repository

Found by a model, as a tester, on real processes. With workers that fetch from mirrors, `../main.git` needed no `readable_repositories`.

**Cause.** Only the primaries' paths were forbidden, but a relative URL is resolved against the worker's mirror.

**Fix.** The worker also resolves it against the primary's path. The coordinator adds each `worker_url` to the lists, and the worker its own URLs.

**Cost.** Two new fields of a build's request. A worker of release 0.6 gets only the keys of `worker_url`.

**Test.** `SeveralRepositoriesTest.relativeSubmoduleIsAlsoResolvedAgainstThePrimary` and `submoduleCannotNameTheWorkersOwnMirrorOfAnotherRepository`.
