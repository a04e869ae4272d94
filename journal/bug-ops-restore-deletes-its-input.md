# A restore deleted its input

Found by a model, as tester. See [bug-ops-backup-deletes-earlier-backups.md](bug-ops-backup-deletes-earlier-backups.md), which has the same cause and fix.
