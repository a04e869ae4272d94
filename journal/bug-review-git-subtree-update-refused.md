# The update of an imported subtree was refused

Found by a model, as second reader of the fix in [bug-git-imported-history-lands-again.md](bug-git-imported-history-lands-again.md), which has the account.
