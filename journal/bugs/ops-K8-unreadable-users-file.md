# An unreadable users file kept a removed token valid

Found by a model, as tester. `ReloadingFile` kept the old content after any error, and only logged it.

**Fix.** While the users file or `revoked-workers.yaml` is unreadable, the coordinator answers the tokens that depend on it as unavailable, so clients and workers try another coordinator. An [invalid edit](invalid-users-file-keeps-tokens.md) now has the same effect. Both show as the problem `credentials_file_invalid`.

**Test.** `ReloadingFileTest.hasNoContentUntilTheFileIsReadable` replaces a test that asserted the old content. The script passes.

**Cost.** A wrong `chown` on every coordinator locks all users out until it is repaired. No restart is needed.
