# A masked name defeated a test's quarantine

**Problem.** With the added variable `DATABASE=postgres`, a worker reports the test `Cart#saves to postgres` as `Cart#saves to $DATABASE`. A quarantine of the reported name had no effect, because the command
compares the original. With the original name, the reports seemed to show that the test had not failed, so a pass that needed the quarantine landed after its end.

**Fix.** The worker adds the unmasked form of each name to `MERGEQ_QUARANTINED_TESTS_FILE`; the command has those values anyway. `core` does not know the values, so a reported name with `$` may denote
any test that starts with the text before it. For a nested Java class, that can cost one more build at the start or end of a quarantine.

**Tests.** `TestReportCollectorTest` and `TestQuarantineTest`.
