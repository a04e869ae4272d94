# A restore deleted its input

Found by a model, as tester. See [bugs/ops-backup-deletes-earlier-backups.md](ops-backup-deletes-earlier-backups.md), which has the same cause and fix.
