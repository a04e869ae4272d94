# An invalid users file kept a removed token valid

A model found it by reading. It was reproduced on release 0.5: one edit removed a user and added a typo, and the token still got status 200.

**Options.** Keeping the users whose hash still appears in the text would avoid a lockout, but accepts an entry that was commented out or demoted. An invalid file does not say what it revokes.

**Fix.** An invalid users file or `revoked-workers.yaml` is treated like an [unreadable one](ops-K8-unreadable-users-file.md): its tokens get "unavailable", and clients try another coordinator.

**Tests.** `CredentialsTest.removedUserIsRefusedIfTheSameEditMakesTheFileInvalid` and `ReloadingFileTest.invalidEditWithdrawsTheContentAndIsParsedOnlyOnce` replace two tests that asserted the old content.

**Cost.** A typo that is copied to every coordinator locks all users out until it is repaired. No restart is needed.
