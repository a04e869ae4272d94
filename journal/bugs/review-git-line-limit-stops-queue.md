# A hook that limits message lines stopped the queue after a force-push

Found by a model, as second reader of the fix in [bugs/git-removed-direct-push-lands-again.md](git-removed-direct-push-lands-again.md), which has the account.
