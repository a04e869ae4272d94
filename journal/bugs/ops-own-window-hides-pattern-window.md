# A queue's own freeze window hid its pattern's window of that name

Found by a model, as a tester, on real processes. A change landed inside the pattern's window.

**Cause.** The calendar omitted it.

**Fix.** Both apply, and are lifted separately. See [queue-identity.md](../queue-identity.md).

**Cost.** It applies from rules version 6, so not while a coordinator of release 0.6 runs. A window that was hidden starts to apply at the upgrade.

**Test.** `FreezeTest.ownWindowAndPatternWindowOfOneNameBothApplyAndAreLiftedSeparately`.
