# A removed change whose id has a space landed again after a restore

Found by a model, as second reader of the fix in [bugs/git-removed-direct-push-lands-again.md](git-removed-direct-push-lands-again.md), which has the account.
