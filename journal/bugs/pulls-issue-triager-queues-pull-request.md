# A writer of issues could queue a pull request

A model found it as a tester, on Gitea 1.25.5.

**Cause.** Write permission is inferred from a label unless some team may label without it. Only writers of pull requests counted as such, but Gitea's web route accepts writers of issues too.

**Fix.** Both count, so membership is checked. **Test:** `GiteaClientIT.teamThatWritesOnlyIssuesCanAddLabels`.

**Cost.** With such a team, the queue's account must be in the teams that write code.
