# Dependencies were ignored without Gitea's issue tracker

A model found it as a tester, on Gitea 1.25.5.

**Cause.** The absent setting was read as false, whereas the server's default applies.

**Fix.** Without the setting, mergeq asks for the dependencies, and only status 404 means none. **Test:** `GiteaClientIT.dependencyBlocksWithoutAnIssueTracker`.
