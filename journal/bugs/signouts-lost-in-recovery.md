# Signed-out sessions worked again after a recovery

A model listed this as a [limit](../recovery-epochs.md). Sign-outs are log entries, which a recovery without a majority can lose.

**Fix.** A session holds the log's epoch at its start, and is refused in a later one.

**Cost.** Users sign in again after a recovery. The token has one more field, which release 0.6 ignores. A session that release 0.6 has issued lacks it, and lasts until it expires.

**Test.** `AuthenticatorTest.recoveryEndsEverySessionBecauseItsSignOutMayBeLost`.
