# One failed check on a failing worker can mark the mainline broken (open)

`MainlineMonitor.isCorroborated` accepts one failed check if builds of three changes have failed on its targets. Those three can share one defective dependency. If the check ran on a
failing worker, the mainline is reported as broken until the next check passes.

With one failing worker and one defect that has two to five dependents, that happened in 8 of 160 simulated cases. No valid change failed or stayed pending.

**One fix was tried, and undone.** Counting the failures only if no pending change is in all of their trees still left false breakages for two of the test's eight workers. Their cause was not examined.
It would also delay the detection of a real breakage in a busy package, where most builds share dependencies.

**Test.** `FlakyMainlineTest.failingWorkerAndOneDefectDoNotBreakTheMainline` is expected to fail.
