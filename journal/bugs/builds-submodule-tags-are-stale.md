# A submodule kept its first tags

A model, as tester, saw `git describe` fail in an updated submodule. The fetch bypassed the cache of the tag list, and did not run at all for a commit that was already mirrored.
Each build now updates a submodule's tags through the code for the main repository. `CheckoutContentTest.submoduleHasCurrentTags` shows it.

The cost is one listing per submodule and build. If it fails and the commit is mirrored, the build uses the earlier tags, so that a dead third-party server stops no queue.
The listing is then skipped for a minute, because a model, as reviewer, saw that a silent server would delay every build.
