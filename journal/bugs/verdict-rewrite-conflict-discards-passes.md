# With one `rewrite_conflict` hold, each landing discarded all builds

A model, as tester, found it in a repository without a targets file. The queue landed one change per build duration.

**Cause.** After each landing, the held changes are checked again, as a move of the mainline from its tip to its tip. Without a known
graph, even that empty diff has all targets, so it counted as a direct push.

**Fix.** A move between commits with the same tree has no targets. That includes an empty direct push, and a force-push that edits only messages.

**Test.** `RevertedContentTest.landingIsNoDirectPushWhileRewriteConflictIsHeldWithoutTargetsFile`.
