# A removed change whose id has a space landed again after a restore

Found by a model, as second reader of the fix in [bug-git-removed-direct-push-lands-again.md](bug-git-removed-direct-push-lands-again.md), which has the account.
