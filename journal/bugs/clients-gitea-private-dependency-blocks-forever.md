# A closed dependency in an unreadable repository blocked a pull request

A model found it as a tester, on Gitea 1.25.5. The status said that it depended on `#0`.

**Cause.** Gitea lists such a dependency as an empty issue, without a state.

**Fix.** The pull request's timeline has the state of each linked issue, but not the link's direction. An empty element therefore counts as closed if all linked issues are.
Otherwise the status names the missing access, but not the repository. **Test:** `GiteaClientIT.dependencyThatTheQueueCannotReadBlocksOnlyWhileItIsOpen`.
