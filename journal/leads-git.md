# Testers' leads in git

| Lead | Outcome | Test |
| --- | --- | --- |
| A killed git process reads as an answer, such as a missing commit or a rewritten mainline | Fixed for all callers: `Git.runUnchecked` throws after SIGHUP, SIGINT, SIGKILL or SIGTERM | `GitTest.killedCommandGivesNoResult` |
| A conflict in a file named `\r` ends as `builds_lost` | Fixed. `git log --stdin` strips the character and refuses the empty path, so the search for the conflict's other side omits such names | `OwnDiffTest.reportsConflictInFileNamedCarriageReturn` |
| One push adds a pending change's first commit and its revert, so the change lands a tree that was not built | Fixed: a move invalidates the targets of each change one of whose commits it adds or removes | `RevertedContentTest.buildsChangeAgainIfOnePushAddsAndRevertsItsFirstCommit` |
| The search for reverts merges every pair of landings of one binary file | Fixed: object ids are compared first, as lines are | `LineChangesTest` |
| With workers of 0.5 and a leader of 0.4, a dependent is built without restored content | [Fixed](bugs/ops-rolling-upgrade-lands-untested-tree.md) | `CheckoutContentTest` |
| With merge commits, a branch with a removed landing gets the advice to remove its trailer | Fixed: the refusal names the force-push | `RevertedContentTest.refusesBranchOfLandingThatForcePushRemoved` |
| With merge commits, a pending child lands without its reverted parent | No bug, by reading: the parent's commits stay on the mainline, the revert holds, and the child is built on it. The manual now says so | |
| An empty stack parent counts as landed after the revert of the change that it duplicated | Kept, by reading: its landing has no diff to revert. The verdict names that landing, and a rebased branch lands | |
| Git 2.39 aborts a merge at submission | No bug: only that change fails, as `merge_conflict` | `OwnDiffTest.failsOnlyChangeWhoseMergeCrashesGit` |
| A scissors line hides the trailers | Already fixed: the line is quoted | `ChangeApplierTest` |
| A huge message kills each coordinator in turn | Already fixed: git's output for a branch is limited to 2 MiB | `OwnDiffTest.refusesOversizedMessageAndBuildsNoneThatWasAccepted` |
| The limit of 5,000 commits counts those that landed squashed | Kept. It bounds the work that finds the landed commits, the manual states it, and a rebase is the remedy | |
