# A restore cancelled a landed pull request

A model found it as a tester, on Gitea 1.25.5.

The reconciler saw the closed pull request before the first fetch had ended. See [the full account](pulls-merged-by-button-is-cancelled.md).
