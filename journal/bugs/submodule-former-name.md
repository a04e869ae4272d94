# A submodule read another repository by its former name (narrowed)

Found by a model, by reading. A code host redirects a former name, which no list of the cluster has.

**Cause.** The check compared only names.

**Fix.** Before a worker fetches a submodule's commit from a repository that is not listed in `readable_repositories`, it asks for that repository's fence, and refuses it if there is one. A repository has its fence under every name. An allowlist of all submodules would have broken each of them when a second repository is added, and filling it at the upgrade needs replicated state that no operator can edit. Turning redirects off misses SSH, and breaks renamed public submodules.

Still open: a former name in `.lfsconfig`, a repository whose queue has not written its fence yet, and a redirecting server of the submitter's own that imitates a permitted path or answers the two requests differently. Each needs the id of a private object.

**Cost.** One more request for each new commit of a submodule, in clusters with several repositories. A submodule with the fence of another cluster or of a removed queue must be listed too.

**Test.** `SeveralRepositoriesTest.landedSubmoduleCannotNameAnotherRepositoryByItsFormerName`.
