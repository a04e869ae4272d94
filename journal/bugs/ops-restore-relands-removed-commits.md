# A restored change landed again what a force-push had removed after a direct push

Found by a model, as tester. The cause, the fix and the test are in [bugs/ops-restore-relands-retried-change.md](ops-restore-relands-retried-change.md).
