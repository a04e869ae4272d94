# The update of an imported subtree was refused

Found by a model, as second reader of the fix in [bugs/git-imported-history-lands-again.md](git-imported-history-lands-again.md), which has the account.
