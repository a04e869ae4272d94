# A backup deleted the directory `backup`

Found by a model, as tester. The coordinator used `DATA/backup` as scratch space, and emptied it; a restore did the same with `DATA/restore`. Both now work inside `DATA/history`, whose content the coordinator already discards at each start.

**Tests.** `ScratchDirectoryTest`. `SignOutIT.restoreOfAnEarlierBackupDoesNotReviveTheSession` keeps its backup in `DATA/backup`. The script passes. No cost.
