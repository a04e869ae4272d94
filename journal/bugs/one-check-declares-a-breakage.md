# One failed check on a failing worker can mark the mainline broken (open)

`MainlineMonitor.isCorroborated` accepts one failed check if builds of three changes have failed on its targets. Those three can share one defective dependency. If the check ran on a
failing worker, the mainline is reported as broken until the next check passes.

With one failing worker and one defect that has two to five dependents, that happened in 8 of 160 simulated cases. No valid change failed or stayed pending.

**No fix was tried.** Counting only failures without a common suspect would remove it, but delays the detection of a real breakage in a busy package, where most builds share dependencies. That needs the incident workloads to be measured again.

**Test.** `FlakyMainlineTest.failingWorkerAndOneDefectDoNotBreakTheMainline` is expected to fail.
