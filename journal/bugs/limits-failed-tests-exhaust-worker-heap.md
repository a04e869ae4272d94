# Thousands of failed tests in each running build exhausted a worker's heap

A model found it as a tester. With 64 slots and 19,000 failed tests in each, the worker lost its lease.

**Cause.** Each slot retained every parsed test until its command ended, and all slots parsed at once.

**Fix.** A slot retains 128 failed tests, and at least one for each of 128 targets. Two slots parse at a time. The default heap is unchanged.

**Cost.** A cancelled build stores only those tests.

**Test.** `TestReportCollectorTest.retainsFewTestsWhileTheCommandRuns`.
