# Shadow mode took a `git pull` and push for a force-push

A model found it as a tester, on Gitea 1.25.5.

**Cause.** It followed only first parents, and the former tip is then a second parent.

**Fix.** `MergeHistory` follows the ancestry path from the known commit. Where both parents of a directly pushed merge descend from it, the second is taken if a pull request's merge is among its last 20 commits. **Test:** `MergeHistoryTest.pushAfterGitPullFollowsTheMergeOnItsSecondParent`.
