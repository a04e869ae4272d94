# After a force-push, a superseding change failed as `merge_conflict`

A model, as tester, found it. A pending change is based on a commit that a force-push removes. Its author adds a commit and submits the branch again.

**Cause.** The submission omitted the removed commit, because it lies below the superseded change. The check before the push no longer
had that change, and counted the commit as an own one.

**Fix.** The new change also stores the superseded change's merge bases that a force-push removed.

**Test.** `RevertedContentTest.supersedingChangeOmitsCommitThatForcePushRemoved`.
