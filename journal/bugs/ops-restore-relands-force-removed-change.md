# After a restore, a change that a force-push had removed landed again

A model, as tester, found it. The change was pending in the backup, or was submitted again after the restore. See [the full account](git-removed-direct-push-lands-again.md).
